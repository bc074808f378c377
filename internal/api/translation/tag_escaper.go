package translation

import (
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonindex"
	"lengthwise/internal/base/jsonwrite"
)

const systemTag = "<system>"

// tagEscaper keeps the texts of one user message from opening a system text. It escapes systemTag only at the end of
// a line, where the Builder puts it, so that it changes as little quoted XML as possible.
type tagEscaper struct {
	// previousSuffix is the end of the earlier texts. Some chat templates join texts without a separator.
	previousSuffix string
	// buffer holds the decoded text during a call.
	buffer []byte
}

// escapeText takes and returns a JSON string.
func (escaper *tagEscaper) escapeText(raw string) string {
	const suffixBytes = len(systemTag) - 1
	previousSuffix, decoded := escaper.previousSuffix, jsonindex.View(raw).GetExactText(&escaper.buffer)
	ending := previousSuffix + decoded[max(0, len(decoded)-suffixBytes):]
	escaper.previousSuffix = strings.Clone(ending[max(0, len(ending)-suffixBytes):])
	junction := previousSuffix + decoded[:min(len(decoded), suffixBytes)]
	if !strings.Contains(decoded, systemTag) && !strings.Contains(junction, systemTag) {
		return raw
	}
	text, copiedLength := previousSuffix+gjson.Parse(raw).Str, len(previousSuffix)
	var escaped strings.Builder
	for end := len(systemTag); end <= len(text); end++ {
		if !strings.HasSuffix(text[:end], systemTag) {
			continue
		}
		if remainder := strings.TrimLeft(text[end:], " \t\r"); remainder == "" || remainder[0] == '\n' {
			escaped.WriteString(text[copiedLength:end-1] + "&gt;")
			copiedLength = end
		}
	}
	if escaped.Len() == 0 {
		return raw
	}
	return jsonwrite.QuoteCompact(escaped.String() + text[copiedLength:])
}
