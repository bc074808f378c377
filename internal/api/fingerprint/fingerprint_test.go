package fingerprint

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"lengthwise/internal/openai"
)

func TestComputeComparesMeaning(t *testing.T) {
	longText, longArray := strings.Repeat("é", 3*blockBytes), strings.Repeat("1,", 3*blockBytes)
	testCases := []struct {
		name, left, right string
		expectedEqual     bool
	}{
		{"whitespace and key order", `{"a":1,"b":[true,{"c":null,"d":""}]}`, "{ \"b\" : [ true ,\r\n{\"d\":\"\",\"c\":null } ], \"a\":1\t}", true},
		{"escapes", `"é😀/\n\""`, `"\u00E9\ud83d\ude00\/\u000a\u0022"`, true},
		{"escapes across blocks", `"` + longText + `"`, `"` + strings.ReplaceAll(longText, "é", `\u00e9`) + `"`, true},
		{"number spelling", `[1,0.5,100]`, `[1.0,5e-1,1E2]`, true},
		{"large integers", `9007199254740993`, `9007199254740992`, false},
		{"array order", `[1,2]`, `[2,1]`, false},
		{"number boundaries", `[1,23]`, `[12,3]`, false},
		{"string boundaries", `["a","b"]`, `["a\"\"b"]`, false},
		{"nesting", `[[1],2]`, `[[1,2]]`, false},
		{"types", `"1"`, `1`, false},
		{"whitespace in text", `"a b"`, `"a  b"`, false},
		{"swapped values", `{"a":1,"b":2}`, `{"a":2,"b":1}`, false},
		{"duplicate key order", `{"a":1,"a":2}`, `{"a":2,"a":1}`, false},
		{"lone surrogates", `"\ud800"`, `"\ud801"`, false},
		{"start of long text", `"a` + longText + `"`, `"b` + longText + `"`, false},
		{"start of long array", `[2,` + longArray + `0]`, `[3,` + longArray + `0]`, false},
	}
	for _, testCase := range testCases {
		left, right := Compute("", []byte(`{"v":`+testCase.left+`}`)), Compute("", []byte(`{"v":`+testCase.right+`}`))
		if actual := bytes.Equal(left, right); actual != testCase.expectedEqual {
			t.Errorf("%s: expected equality %t, actual %t", testCase.name, testCase.expectedEqual, actual)
		}
	}
	if bytes.Equal(Compute("a", []byte("{}")), Compute("b", []byte("{}"))) {
		t.Error("expected different fingerprints in different domains")
	}
}

func FuzzComputeIgnoresFormatting(f *testing.F) {
	f.Add([]byte(`{"b":[1.50,-0,1e999,"<\\\"\ud83d\u0041"],"a":{"":false}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		body, err := openai.ValidateJSON(body)
		if err != nil {
			return
		}
		var indented, escaped bytes.Buffer
		if err := json.Indent(&indented, body, "", "\t"); err != nil {
			t.Fatal(err)
		}
		json.HTMLEscape(&escaped, indented.Bytes())
		if !bytes.Equal(Compute("", body), Compute("", escaped.Bytes())) {
			t.Errorf("expected equal fingerprints for %s and %s", body, &escaped)
		}
	})
}
