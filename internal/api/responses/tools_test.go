package responses

import (
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

const codexMetadata = `"client_metadata":{"x-codex-installation-id":"1"},`

func TestResponseDoesNotClaimWebSearch(t *testing.T) {
	const function = `{"type":"function","name":"f"}]`
	for _, fields := range []string{
		codexMetadata + `"tools":[{"type":"web_search","external_web_access":true},` + function,
		`"store":false,"prompt_cache_key":"a","tools":[{"type":"web_search","external_web_access":false},` + function,
	} {
		parsed, err := ParseRequest(wrapFields(`"input":"a",`+fields), Options{})
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "tools of the response", `["function"]`,
			gjson.GetBytes(parsed.Presentation.Settings, "tools.#.type").Raw)
	}
	for _, tools := range []string{
		`[{"type":"web_search"}]`, `[{"type":"web_search_preview"},` + function,
		`[{"type":"web_search","external_web_access":false},` + function,
	} {
		_, err := ParseRequest(wrapFields(`"input":"a","tools":`+tools), Options{})
		testutil.ExpectErrorContains(t, err, "tools[0].type")
	}
}
