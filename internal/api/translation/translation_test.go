package translation_test

import (
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/messages"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

// translateBody uses the Messages API if fields has "messages". storedSize includes the presentation.
func translateBody(fields string) (chatBody []byte, storedSize int, err error) {
	if strings.Contains(fields, `"messages":`) {
		parsed, err := messages.ParseRequest([]byte(`{"model":"m","max_tokens":1,` + fields + `}`))
		if err != nil {
			return nil, 0, err
		}
		return parsed.Chat.Body, len(parsed.Chat.Body), nil
	}
	parsed, err := responses.ParseRequest([]byte(`{"model":"m",`+fields+`}`), responses.Options{})
	if err != nil {
		return nil, 0, err
	}
	return parsed.Chat.Body, len(parsed.Chat.Body) + len(parsed.Presentation.Settings), nil
}

func TestRepeatedNamespaceIsRefusedBeforeItIsExpanded(t *testing.T) {
	var tools []string
	for index := range 6000 {
		tools = append(tools, fmt.Sprintf(`{"type":"function","name":"f%d"}`, index))
	}
	fields := fmt.Sprintf(`"input":"a","tools":[{"type":"namespace","name":%q,"tools":[%s]}]`,
		strings.Repeat("n", 200_000), strings.Join(tools, ","))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, _, err := translateBody(fields)
	runtime.ReadMemStats(&after)
	if apiError, ok := errors.AsType[*openai.Error](err); !ok || apiError.Status != http.StatusRequestEntityTooLarge {
		t.Errorf("expected status 413, actual %v", err)
	}
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount > 32<<20 {
		t.Errorf("allocations for a body of %d bytes: expected at most 32 MiB, actual %d bytes", len(fields), byteCount)
	}
}

func TestEscapingAtMostDoublesInput(t *testing.T) {
	for name, format := range map[string]string{
		"tool input": `"messages":[{"role":"assistant","content":[{"type":"tool_use","id":"1","name":"f",
			"input":{"a":"%s"}}]}]`,
		"custom call":     `"input":[{"type":"custom_tool_call","call_id":"1","name":"f","input":"%s"}]`,
		"echoed metadata": `"input":"a","metadata":{"a":"%s"}`,
		"grammar":         `"input":"a","tools":[{"type":"custom","name":"f","format":{"definition":"%s"}}]`,
	} {
		for _, unit := range []string{"<", `\"`} {
			fields := fmt.Sprintf(format, strings.Repeat(unit, 1<<20))
			if _, storedSize, err := translateBody(fields); err != nil || storedSize > 2*len(fields)+1024 {
				t.Errorf("%s of %s: %d bytes became %d, with error %v", name, unit, len(fields), storedSize, err)
			}
		}
	}
}

// TestEachPromptExtendsThePreviousOne has each turn end where the model answers.
func TestEachPromptExtendsThePreviousOne(t *testing.T) {
	const user, answer, system = `{"role":"user","content":"u"}`, `{"role":"assistant","content":"a"},`,
		`{"role":"system","content":"s"}`
	for name, calls := range map[string][2]string{
		"input": {
			`{"type":"function_call","call_id":"1","name":"f","arguments":"{}"},`,
			`{"type":"function_call_output","call_id":"1","output":"o"}`,
		},
		"messages": {
			`{"role":"assistant","content":[{"type":"tool_use","id":"1","name":"f","input":{}}]},`,
			`{"role":"user","content":[{"type":"tool_result","tool_use_id":"1","content":"o"}]}`,
		},
	} {
		turns := []string{
			system + "," + user, answer + system + "," + user, answer + user + "," + system,
			calls[0] + system + "," + calls[1], calls[0] + calls[1] + "," + system, answer + user,
		}
		previous := "["
		var roles []string
		for count := 1; count <= len(turns); count++ {
			body, _, err := translateBody(fmt.Sprintf(`%q:[%s]`, name, strings.Join(turns[:count], ",")))
			testutil.RequireNoError(t, err)
			current := gjson.GetBytes(body, "messages")
			if !strings.HasPrefix(current.Raw, previous) {
				t.Errorf("%s, turn %d: expected an extension of %s, actual %s", name, count, previous, current.Raw)
			}
			previous, roles = strings.TrimSuffix(current.Raw, "]"), roles[:0]
			for _, role := range current.Get("#.role").ForEach {
				roles = append(roles, role.Str)
			}
		}
		expected := strings.Fields("system user assistant user assistant user assistant tool user " +
			"assistant tool user assistant user")
		testutil.ExpectEqual(t, fmt.Sprint(name, " has alternating roles: ", roles), true, slices.Equal(expected, roles))
		testutil.ExpectEqual(t, name+": later system texts", 4, strings.Count(previous, `<system>\ns\n</system>`))
	}
}
