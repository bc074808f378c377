package messages

import (
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

func expectTranslation(t *testing.T, fields, path, expected string) {
	t.Helper()
	parsed, err := ParseRequest(wrapFields(fields))
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, fields, expected, gjson.GetBytes(parsed.Chat.Body, path).Raw)
}

func TestParametersThatNeedServerStateAreRefused(t *testing.T) {
	for name, value := range map[string]string{
		"thread": `{"type":"continue","previous_message_id":"1"}`, "compaction": `{"type":"summarize"}`,
		"resumption": `{"type":"enabled"}`,
	} {
		_, err := ParseRequest(wrapFields(greeting + `,"` + name + `":` + value))
		testutil.ExpectErrorContains(t, err, "'"+name+"'")
	}
	_, err := ParseCountRequest(wrapFields(greeting + `,"compaction":{"type":"summarize"}`))
	testutil.RequireNoError(t, err)
	expectTranslation(t, greeting+`,"resumption":{"type":"disabled"},"fallbacks":"default","server_timeout_minutes":15`,
		"@keys", `["model","max_tokens","chat_template_kwargs","messages"]`)
}

func TestSystemTextIsClearedAtNextUserMessage(t *testing.T) {
	const user, assistant = `{"role":"user","content":"u"},`, `{"role":"assistant","content":"a"},`
	expectTranslation(t, `"messages":[`+user+`{"role":"system","content":"old","clear_at":"next_user_message"},`+
		`{"role":"system","content":"kept","clear_at":"never"},`+assistant+user+
		`{"role":"system","content":"new","clear_at":"next_user_message"}]`,
		"messages.#.content.#.text|@flatten", `["u","<system>\nkept\n</system>","u","<system>\nnew\n</system>"]`)
	for param, message := range map[string]string{
		"messages[1].clear_at": `{"role":"user","content":"u","clear_at":"never"}`,
		"'never' or":           `{"role":"system","content":"s","clear_at":"later"}`,
	} {
		_, err := ParseRequest(wrapFields(`"messages":[` + user + message + `]`))
		testutil.ExpectErrorContains(t, err, param)
	}
}

func TestSystemMessageChangesEffort(t *testing.T) {
	expectTranslation(t, `"output_config":{"effort":"high"},"messages":[{"role":"user","content":"u"},`+
		`{"role":"system","output_config":{"effort":"low"}}]`, "[reasoning_effort,messages.#]", `["low",1]`)
}

func TestDeferredToolIsOfferedOnceConversationLoadsIt(t *testing.T) {
	const tools = `"tools":[{"name":"search","input_schema":{}},{"name":"a","input_schema":{},"defer_loading":true},` +
		`{"name":"b","input_schema":{},"defer_loading":true}],`
	const definition = `{"type":"tool_definition","definition":{"name":"c","input_schema":{}}}`
	const call = `{"type":"tool_use","id":"1","name":"a","input":{}}`
	changeTool := func(change, tool string) string {
		return `"messages":[{"role":"user","content":"u"},{"role":"system","content":[{"type":"` + change + `","tool":` +
			tool + `}]}]`
	}
	for fields, expected := range map[string]string{
		greeting: `["search"]`,
		greeting + `,"tool_choice":{"type":"tool","name":"a"}`: `["search","a"]`,
		`"messages":[{"role":"user","content":[{"type":"tool_result","tool_use_id":"1",` +
			`"content":[{"type":"tool_reference","tool_name":"b"}]}]}]`: `["search","b"]`,
		`"messages":[{"role":"assistant","content":[` + call + `]}]`:            `["search","a"]`,
		changeTool("tool_addition", `{"type":"tool_reference","name":"a"}`):     `["search","a"]`,
		changeTool("tool_removal", `{"type":"tool_reference","name":"search"}`): ``,
		changeTool("tool_addition", definition):                                 `["search","c"]`,
	} {
		expectTranslation(t, tools+fields, "tools.#.function.name", expected)
	}
}

func TestSearchResultsAndInlineDocumentsBecomeText(t *testing.T) {
	const (
		passages = `[{"type":"text","text":"a"},{"type":"text","text":"b"}]`
		result   = `{"type":"search_result","title":"T","source":"S","content":` + passages + `}`
		image    = `{"type":"image","source":{"type":"url","url":"u"}}`
	)
	wrapDocument := func(content string) string {
		return `{"type":"document","title":"T","source":{"type":"content","content":` + content + `}}`
	}
	for block, expected := range map[string]string{
		result:                 `[["user","Search result title: T\nSearch result source: S\n\na\nb"]]`,
		wrapDocument(passages): `[["user","Document title: T\n\na\nb"]]`,
		wrapDocument(`"a"`):    `[["user","Document title: T\n\na"]]`,
		wrapDocument(`[` + image + `]`): `[["user",[{"type":"text","text":"Document title: T\n\n"},` +
			`{"type":"image_url","image_url":{"url":"u"}}]]]`,
		`{"type":"tool_result","tool_use_id":"1","content":[` + result + `]}`: `[["tool",` +
			`"Search result title: T\nSearch result source: S\n\na\nb"]]`,
	} {
		expectTranslation(t, `"messages":[{"role":"user","content":[`+block+`]}]`, "messages.#.[role,content]", expected)
	}
}
