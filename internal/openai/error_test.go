package openai

import (
	"testing"
	"unicode/utf8"
)

func TestParseErrorAcceptsEngineFormats(t *testing.T) {
	testCases := []struct {
		status   int
		body     string
		expected Error
	}{
		{400, `{"error":{"message":"m","type":"t","param":"p","code":"c"}}`, Error{400, "t", "c", "m", "p"}},
		{0, `{"object":"error","message":"full","code":503}`, Error{503, TypeServer, "", "full", ""}},
		{0, `{"error":"Model is overloaded","error_type":"overloaded"}`, Error{429, "overloaded", "", "Model is overloaded", ""}},
		{0, `{"error":{"message":"m"}}`, Error{500, TypeServer, "", "m", ""}},
		{404, `{"detail":"No route"}`, Error{404, TypeInvalidRequest, "", "No route", ""}},
		{413, "too large\n", Error{413, TypeInvalidRequest, "", "too large", ""}},
		{502, "", Error{502, TypeServer, "", "Bad Gateway", ""}},
	}
	for _, testCase := range testCases {
		if actual := ConvertFailure(ParseError(testCase.status, []byte(testCase.body)).BuildFailure()); *actual != testCase.expected {
			t.Errorf("body %s: expected %#v, actual %#v", testCase.body, testCase.expected, *actual)
		}
	}
}

func TestEncodeBodyWritesNullForEmptyFields(t *testing.T) {
	const expected = `{"error":{"message":"bad \"n\"","type":"invalid_request_error","param":"n","code":null}}`
	if actual := string(NewInvalidRequestError("n", "", "bad %q", "n").EncodeBody()); actual != expected {
		t.Errorf("expected %s, actual %s", expected, actual)
	}
}

func FuzzParseError(f *testing.F) {
	f.Add([]byte("{\"error\":{\"message\":\"\xff\",\"code\":99999999999}}"))
	f.Fuzz(func(t *testing.T, body []byte) {
		actual := ParseError(0, body)
		if actual.Status < 400 || actual.Status > 599 || len(actual.Message) > maxErrorFieldBytes || !utf8.ValidString(actual.Message) {
			t.Errorf("expected an error status and a bounded UTF-8 message, actual %#v", actual)
		}
	})
}
