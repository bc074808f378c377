package adminclient

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode"

	"lengthwise/internal/admin"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

func TestOutputEscapesTextOfServers(t *testing.T) {
	const text = "é\x1b[2J\u009b\u202e\U000e0041\x7f\r\n\tforged"
	timeline := &admin.Timeline{FinishReason: text, Phases: []admin.TimelinePhase{{Phase: telemetry.Phase{Server: text}}}}
	printTimeline := func(usesJSON bool) string {
		var output strings.Builder
		testutil.RequireNoError(t, printResult(Console{Output: &output, JSON: usesJSON}, timeline, writeTimeline))
		if strings.ContainsFunc(output.String(), func(character rune) bool { return character != '\n' && !unicode.IsPrint(character) }) {
			t.Errorf("expected only printable characters, actual %q", output.String())
		}
		return output.String()
	}
	testutil.ExpectEqual(t, "escaped copies", 2, strings.Count(printTimeline(false), `é\x1b[2J\u009b\u202e\U000e0041\x7f\r\n\tforged`))
	var decoded admin.Timeline
	testutil.RequireNoError(t, json.Unmarshal([]byte(printTimeline(true)), &decoded))
	testutil.ExpectEqual(t, "finish reason in JSON", text, decoded.FinishReason)
}
