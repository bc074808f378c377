package training

import (
	"compress/gzip"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"lengthwise/internal/base/textfile"
	"lengthwise/internal/testing/testutil"
)

const validLine = `{"prompt": "Name a prime.", "output_tokens": 4}` + "\n"

func writeLog(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "log.jsonl")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func readValidLog(t *testing.T, content string) []Row {
	t.Helper()
	rows, err := ReadLog(t.Context(), writeLog(t, content))
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func compressText(t *testing.T, text string) string {
	t.Helper()
	var compressed strings.Builder
	writer := gzip.NewWriter(&compressed)
	if _, err := writer.Write([]byte(text)); errors.Join(err, writer.Close()) != nil {
		t.Fatal("gzip compression failed")
	}
	return compressed.String()
}

func TestEquivalentLogsGiveIdenticalRows(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validLine)
	if err != nil {
		t.Fatal(err)
	}
	expected := readValidLog(t, validLine)
	for name, content := range map[string]string{
		"gzip":                     compressText(t, validLine),
		"UTF-16":                   utf16Text,
		"byte order mark and CRLF": "\ufeff" + strings.ReplaceAll(validLine, "\n", "\r\n\r\n"),
		"usage object":             `{"prompt": "Name a prime.", "usage": {"completion_tokens": 4}, "finish_reason": "stop"}`,
		"quoted decimal":           `{"prompt": "Name a prime.", "output_tokens": "4.0"}`,
	} {
		if actual := readValidLog(t, content); !reflect.DeepEqual(expected, actual) {
			t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
		}
	}
}

func TestTurnsOfOneConversationShareGroup(t *testing.T) {
	rows := readValidLog(t, validLine+`{"prompt": "Name a prime.\nAssistant: 2\nUser: More", "output_tokens": 1}
{"messages": [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Name a prime."},`+
		`{"role": "assistant", "content": "2"}, {"role": "user", "content": "More"}], "output_tokens": 9, "finish_reason": "LENGTH"}`)
	if rows[0].Group != rows[1].Group || rows[0].Group != rows[2].Group {
		t.Errorf("expected one group, actual %+v", rows)
	}
	if chat := rows[2]; chat.Finished || chat.Input.Prompt != "More" || len(chat.Input.PreviousReplyTokenCounts) != 1 {
		t.Errorf("expected a cut reply to the last message, with one previous reply, actual %+v", chat)
	}
}

func TestLogErrorsNameLineAndCause(t *testing.T) {
	for line, expected := range map[string]string{
		`{"prompt": "a"}`:                         "output_tokens",
		`{"prompt": "a", "output_tokens": -1}`:    `found "-1"`,
		`{"prompt": "a", "output_tokens": "n/a"}`: `integer in output_tokens or usage.completion_tokens, found "n/a"`,
		`[`:                            "found an array",
		`{"output_tokens": 1}`:         "prompt",
		`{"prompt": "a", "source": 1}`: "field source must not be a JSON number",
		`prompt,output_tokens`:         "expected one JSON object per line",
		strings.Repeat("x", textfile.MaxLineBytes+1): "exceeds the limit",
	} {
		_, err := ReadLog(t.Context(), writeLog(t, validLine+line))
		testutil.ExpectErrorContains(t, err, "log.jsonl:2: ")
		testutil.ExpectErrorContains(t, err, expected)
	}
	compressed := compressText(t, validLine)
	_, err := ReadLog(t.Context(), writeLog(t, compressed[:len(compressed)-4]))
	testutil.ExpectErrorContains(t, err, "unexpected EOF")
}
