package simserver

import (
	"fmt"
	"net/http"
	"testing"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// A gateway can commit a reply's last token and then lose the finish reason. llama.cpp ends such a continuation with no output.
func TestContinuationAcceptsObjectClosedOnlyAfterLastToken(t *testing.T) {
	const format = `,"response_format":{"type":"json_object"}`
	runWithEngine(t, EngineLlamaCpp, func(t *testing.T, f *fixture) {
		continueContent := func(content string) result {
			return f.postReply(testReply, fmt.Sprintf(`"content":%q`, content), format)
		}
		whole := f.postReply(testReply, "", format)
		remainder := continueContent(whole.joinContent())
		testutil.ExpectEqual(t, "finish reason after the whole object", "stop", remainder.joinField("choices.0.finish_reason"))
		testutil.ExpectEqual(t, "text after the whole object", "", remainder.joinContent())

		partial := f.postReply(testReply, "", format+`,"max_tokens":5`).joinContent()
		object := whole.joinContent()
		for name, content := range map[string]string{
			"closed after 5 tokens":        partial + simtext.ObjectCloser,
			"closed inside the last token": object[:len(object)-len(simtext.ObjectCloser)-1] + simtext.ObjectCloser,
			"closed twice":                 object + simtext.ObjectCloser,
		} {
			testutil.ExpectEqual(t, "status of an object "+name, http.StatusBadRequest, continueContent(content).status)
		}
	})
}
