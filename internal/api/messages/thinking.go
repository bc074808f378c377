package messages

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"strings"
	"unicode/utf8"

	"lengthwise/internal/base/jsonwrite"
)

// ThinkingDisplay tells how a reply's reasoning reaches the client. The values are part of the disk format.
type ThinkingDisplay byte

const (
	// ThinkingHidden renders no thinking block.
	ThinkingHidden ThinkingDisplay = iota
	// ThinkingShown renders the reasoning as the text of a thinking block.
	ThinkingShown
	// ThinkingOmitted renders a thinking block without text. Its signature carries the reasoning to the next turn.
	ThinkingOmitted
)

// signaturePrefix starts every signature. Clients send a thinking block back only if it has a signature.
const signaturePrefix = "lengthwise."

// encodeSignature does not encrypt omittedReasoning, which belongs to the caller.
func encodeSignature(omittedReasoning []byte) string {
	if len(omittedReasoning) == 0 {
		return signaturePrefix
	}
	return signaturePrefix + base64.StdEncoding.EncodeToString(jsonwrite.EncodeCompact(string(omittedReasoning)))
}

// decodeSignature returns the omitted reasoning as a JSON string, or "" if signature carries none.
func decodeSignature(signature string) string {
	encoded, isOwn := strings.CutPrefix(signature, signaturePrefix)
	raw, err := base64.StdEncoding.DecodeString(encoded)
	if !isOwn || err != nil || !bytes.HasPrefix(raw, []byte(`"`)) || !bytes.HasSuffix(raw, []byte(`"`)) ||
		!utf8.Valid(raw) || !json.Valid(raw) {
		return ""
	}
	return string(raw)
}
