package workload

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestLoadTraceReadsSpreadsheetExports(t *testing.T) {
	expected := []TraceRow{{0, 10, 7, ""}, {2500 * time.Microsecond, 1200, 300, ""}}
	for name, content := range map[string]string{
		"semicolons and a decimal comma": "arrival_ms;input_tokens;output_tokens\n0;10;7\n2,5;1200;300\n",
		"tabs":                           "arrival_ms\tinput_tokens\toutput_tokens\n0\t10\t7\n2.5\t1200\t300\n",
		"empty rows":                     ",,\narrival_ms,input_tokens,output_tokens\n\n0,10,7\n,,\n \n2.5,1200,300\n,,\n",
		"title and delimiter line":       "sep=;\nMonday, 9 to 5\narrival_ms;input_tokens;output_tokens\n0;10;7\n2.5;1200.0;300\n",
		"carriage returns":               "arrival_ms, input_tokens, output_tokens\r0, \"10\", 7\r2.5, 1200, 300",
	} {
		if actual, err := LoadTrace(writeFile(t, content)); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s: expected %v, actual %v, error %v", name, expected, actual, err)
		}
	}
}

func TestLoadTraceRejectsAmbiguousRows(t *testing.T) {
	for rows, expected := range map[string]string{
		"0;1.200;7": `line 2: input_tokens="1.200" is ambiguous`, "1,500;10;7": `line 2: arrival_ms="1,500" is ambiguous`,
		"0;10;7,5": `line 2: output_tokens="7,5", expected an integer`, "0;10;7\n1;10": "line 3: wrong number of fields",
	} {
		_, err := LoadTrace(writeFile(t, "arrival_ms;input_tokens;output_tokens\n"+rows))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("rows %q: expected an error containing %q, actual %v", rows, expected, err)
		}
	}
}
