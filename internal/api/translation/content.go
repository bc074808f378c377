package translation

import "lengthwise/internal/base/jsonwrite"

const textPartPrefix = `{"type":"text","text":`

// Content is the content of one chat message. Its zero value is empty.
type Content struct {
	// parts is a bare list.
	parts        []byte
	isSingleText bool
	// hasData is set by every part other than an empty text.
	hasData bool
	// escaper is set for a user message, which can also hold system text.
	escaper *tagEscaper
}

// IsEmpty reports whether the content has no part.
func (content *Content) IsEmpty() bool { return len(content.parts) == 0 }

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
	isFirst, hasData := content.IsEmpty(), content.hasData || raw != `""`
	content.AddPart(textPartPrefix, raw, "}")
	content.isSingleText, content.hasData = isFirst, hasData
}

// AddPart adds a content part from fragments of JSON text.
func (content *Content) AddPart(raw ...string) {
	content.parts, content.isSingleText, content.hasData = jsonwrite.AppendItem(content.parts, raw...), false, true
}

// appendJSON writes a single text as a string, which every chat template accepts.
func (content *Content) appendJSON(data []byte) []byte {
	switch {
	case content.IsEmpty():
		return append(data, `""`...)
	case content.isSingleText:
		return append(data, content.parts[len(textPartPrefix):len(content.parts)-1]...)
	default:
		return append(append(append(data, '['), content.parts...), ']')
	}
}
