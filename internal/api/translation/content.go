package translation

import "lengthwise/internal/base/jsonwrite"

const textPartPrefix = `{"type":"text","text":`

// Content is the content of one chat message. Its zero value is empty.
type Content struct {
	// singleText is the JSON string of a text that is the only part. Otherwise parts is the bare list of the parts.
	singleText string
	parts      []byte
	// hasData is set by every part other than an empty text.
	hasData bool
	// escaper is set for a user message, which can also hold system text.
	escaper *tagEscaper
}

// IsEmpty reports whether the content has no part.
func (content *Content) IsEmpty() bool { return content.getSize() == 0 }

func (content *Content) getSize() int { return len(content.singleText) + len(content.parts) }

// HasData reports whether the content has more than empty texts.
func (content *Content) HasData() bool { return content.hasData }

// AddText adds a text part from a JSON string.
func (content *Content) AddText(raw string) {
	if content.escaper != nil {
		raw = content.escaper.escapeText(raw)
	}
	content.addUnescapedText(raw)
}

func (content *Content) addUnescapedText(raw string) {
	hasData := content.hasData || raw != `""`
	if content.IsEmpty() {
		content.singleText = raw
	} else {
		content.AddPart(textPartPrefix, raw, "}")
	}
	content.hasData = hasData
}

// AddPart adds a content part from fragments of JSON text.
func (content *Content) AddPart(raw ...string) {
	if content.singleText != "" {
		content.parts, content.singleText = jsonwrite.AppendRaw(nil, textPartPrefix, content.singleText, "}"), ""
	}
	content.parts, content.hasData = jsonwrite.AppendItem(content.parts, raw...), true
}

// appendJSON writes a single text as a string, which every chat template accepts.
func (content *Content) appendJSON(data []byte) []byte {
	switch {
	case content.IsEmpty():
		return append(data, `""`...)
	case content.singleText != "":
		return append(data, content.singleText...)
	default:
		return append(append(append(data, '['), content.parts...), ']')
	}
}
