package batch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var testTime = time.Unix(1000, 0)

func buildLine(customID, prompt string) string {
	return fmt.Sprintf(`{"custom_id":%q,"method":"POST","url":%q,"body":{"model":"sim","prompt":%q}}`, customID, EndpointCompletions, prompt)
}

func buildSpec(body []byte) (*request.Spec, error) {
	document, _ := openai.ValidateJSON(body)
	parsed, err := openai.ReadRequest(request.Endpoint_COMPLETIONS, document)
	if err != nil {
		return nil, err
	}
	return parsed.BuildSpec("caller"), nil
}

func buildPlan(t *testing.T, input io.Reader) *Plan {
	plan, err := BuildPlan(input, PlanOptions{Endpoint: EndpointCompletions, BuildSpec: buildSpec})
	testutil.RequireNoError(t, err)
	return plan
}

// readCalls returns the planned lines as a driver reads them.
func readCalls(t *testing.T, plan *Plan, file string) (calls []string) {
	for _, line := range plan.Lines {
		call, failure := ParseCall(plan.Encoding.DecodeLine([]byte(file[line.Offset:][:line.Size])), EndpointCompletions)
		if failure != nil {
			t.Fatalf("line %+v of %q: %v", line, file, failure)
		}
		calls = append(calls, fmt.Sprintf("%d %s %s", line.Number, call.CustomID, gjson.GetBytes(call.Body, "prompt").Str))
	}
	return calls
}

func TestSavedFilesEqualCleanOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawElement := func(elements ...string) string { return elements[random.IntN(len(elements))] }
	for range 300 {
		file, ending, expected := drawElement("", utf8Mark), drawElement("\n", "\r\n", "\r"), []string(nil)
		for number := 1; number <= 8; number++ {
			if prompt := drawElement("", "a", "Grüße 😀", strings.Repeat("é", 200)); prompt != "" || number == 8 {
				file += drawElement("", " ", "\t") + buildLine(fmt.Sprint("id", number), prompt)
				expected = append(expected, fmt.Sprintf("%d id%d %s", number, number, prompt))
			}
			file += drawElement("", " ") + ending + drawElement("", "", "", utf8Mark)
		}
		file = strings.TrimSuffix(file, drawElement("", ending))
		if order := random.IntN(3); order < 2 {
			file, _ = unicode.UTF16(order == 0, unicode.UseBOM).NewEncoder().String(file)
		}
		for _, input := range []io.Reader{strings.NewReader(file), iotest.OneByteReader(strings.NewReader(file))} {
			plan := buildPlan(t, input)
			testutil.ExpectEqual(t, "errors", "[]", fmt.Sprint(plan.Errors))
			testutil.ExpectEqual(t, "calls", fmt.Sprint(expected), fmt.Sprint(readCalls(t, plan, file)))
		}
	}
}

func TestBadLineIsNamed(t *testing.T) {
	valid := buildLine("a", "Hi")
	withoutMark, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(valid)
	for _, testCase := range []struct{ file, expected string }{
		{" \r\n", "0 empty_file "},
		{valid + "\n\n" + valid, "3 duplicate_custom_id custom_id"},
		{valid + "\r\n" + valid[:30], "2 invalid_json_line "},
		{"[" + valid + "]", "1 invalid_json_line "},
		{valid + valid, "1 invalid_json_line "},
		{strings.Replace(valid, "Hi", "Gr\xfc\xdfe", 1), "1 invalid_encoding "},
		{withoutMark, "1 invalid_encoding "},
		{strings.Replace(valid, `"a"`, "7", 1), "1 invalid_value custom_id"},
		{strings.Replace(valid, "POST", "GET", 1), "1 invalid_value method"},
		{strings.Replace(valid, EndpointCompletions, EndpointChat, 1), "1 invalid_value url"},
		{`{"custom_id":"a"}`, "1 missing_required_parameter body"},
		{valid + "\n" + strings.Repeat("x", MaxLineBytes+1), "2 line_too_long "},
	} {
		var actual []string
		for _, failure := range buildPlan(t, strings.NewReader(testCase.file)).Errors {
			actual = append(actual, fmt.Sprint(failure.Line, " ", failure.Code, " ", failure.Param))
		}
		testutil.ExpectEqual(t, fmt.Sprintf("errors of %.200q", testCase.file), testCase.expected, strings.Join(actual, "; "))
	}
	testutil.ExpectEqual(t, "error count", maxErrorCount, len(buildPlan(t, strings.NewReader(strings.Repeat("x\n", 100))).Errors))
}

func TestReadErrorIsNoVerdictOnTheInput(t *testing.T) {
	for _, start := range []string{"", buildLine("a", "Hi")[:30], strings.Repeat("x\n", maxErrorCount-1) + "x"} {
		input := io.MultiReader(strings.NewReader(start), iotest.ErrReader(request.ErrUnavailable))
		if _, err := BuildPlan(input, PlanOptions{BuildSpec: buildSpec}); !errors.Is(err, request.ErrUnavailable) {
			t.Errorf("BuildPlan after %q: expected ErrUnavailable, actual %v", start, err)
		}
	}
}

func TestLineLimitIgnoresBlankLines(t *testing.T) {
	for _, lineCount := range []int{MaxLineCount, MaxLineCount + 1} {
		plain := strings.Repeat("{}\r\n \r\n"+utf8Mark, lineCount)
		wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
		for _, file := range []string{plain, wide} {
			_, err := io.CopyBuffer(LimitLineCount(), struct{ io.Reader }{strings.NewReader(file)}, make([]byte, 1000))
			testutil.ExpectEqual(t, fmt.Sprint("refusal of ", lineCount), lineCount > MaxLineCount, errors.Is(err, ErrTooManyLines))
		}
	}
}

func TestLinesWithACommonPrefixAreAdjacent(t *testing.T) {
	var file strings.Builder
	for index := range 60 {
		// Each of three system prompts precedes four documents.
		prompt := strings.Repeat(fmt.Sprint("system", index%3), 300) + strings.Repeat(fmt.Sprint("document", index%4), 300)
		fmt.Fprintln(&file, buildLine(fmt.Sprint(index), prompt+fmt.Sprint("question", index)))
	}
	var systems, documents []int32
	for _, line := range buildPlan(t, strings.NewReader(file.String())).Lines {
		systems, documents = append(systems, line.Index%3), append(documents, line.Index%12)
	}
	testutil.ExpectEqual(t, "runs of system prompts", 3, len(slices.Compact(systems)))
	testutil.ExpectEqual(t, "runs of documents", 12, len(slices.Compact(documents)))
}

func TestFirstResultOfALineWins(t *testing.T) {
	nameLine := func(index int32) LineName { return LineName{Line: Line{Index: index, Number: index + 1}} }
	success := nameLine(8).NewSuccess(request.ID{}, []byte("{\n}"), &request.Usage{CompletionTokenCount: 5})
	for _, testCase := range []struct {
		isCancelled bool
		last        Result
		expected    Status
	}{
		{false, nameLine(0).NewFailure("", &openai.Error{Status: 400}), StatusCompleted},
		{false, nameLine(0).NewInterruption(ErrExpired), StatusExpired},
		{true, nameLine(0).NewInterruption(ErrExpired), StatusCancelled},
	} {
		batch := New(Parameters{}, testTime)
		batch.ApplyPlan(&Plan{Lines: make([]Line, 9)}, testTime)
		output, _ := batch.AddResults([]Result{success, success}, testTime)
		testutil.ExpectEqual(t, "output lines", 1, bytes.Count(output, []byte("\n")))

		// A later driver has only the stored state.
		batch, err := DecodeState[Batch](&request.Object{State: EncodeState(batch)})
		testutil.RequireNoError(t, err)
		batch.ApplyPlan(&Plan{Errors: []InputError{{Code: "model_not_found"}}}, testTime)
		results := []Result{nameLine(8).NewInterruption(ErrCancelled), testCase.last}
		for index := range int32(7) {
			results = append(results, nameLine(index+1).NewFailure("", &openai.Error{Status: 400}))
		}
		if testCase.isCancelled {
			batch.Cancel(testTime)
		}
		output, errorOutput := batch.AddResults(results, testTime)
		testutil.ExpectEqual(t, "status, new lines and tokens", fmt.Sprint(testCase.expected, 0, 8, 5),
			fmt.Sprint(batch.Status, len(output), bytes.Count(errorOutput, []byte("\n")), batch.Usage.OutputTokenCount))
		testutil.ExpectEqual(t, "cancellation after the end", false, batch.Cancel(testTime))
	}
}

func TestDueLinesGrowFromAQuarterOfTheWindow(t *testing.T) {
	for remaining, expected := range map[time.Duration]int{100: 0, 75: 0, 74: 1, 43: 5, 10: 10, -5: 10} {
		testutil.ExpectEqual(t, fmt.Sprintf("due lines with %d%% left", remaining), expected,
			CountDueLines(10, 100*time.Second, remaining*time.Second))
	}
}

func TestInvalidParameterIsNamed(t *testing.T) {
	valid := fmt.Sprintf(`{"input_file_id":%q,"endpoint":%q,"completion_window":"24h","metadata":{"a":"b"},`+
		`"output_expires_after":{"anchor":"created_at","seconds":7200}}`, FormatID(FilePrefix, request.ID{1}), EndpointChat)
	parameters, err := ParseParameters([]byte(valid), time.Hour)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "retention under the operator's limit", time.Hour, parameters.Retention)
	for name, replacement := range map[string][2]string{
		"input_file_id": {FilePrefix, BatchPrefix}, "endpoint": {EndpointChat, "/v1/embeddings"},
		"completion_window": {"24h", "25h"}, "metadata": {`"b"`, "1"},
		"output_expires_after.anchor": {"created_at", "now"}, "output_expires_after.seconds": {"7200", "60"},
	} {
		_, err := ParseParameters([]byte(strings.Replace(valid, replacement[0], replacement[1], 1)), time.Hour)
		testutil.ExpectErrorContains(t, err, "'"+name+"'")
	}
}
