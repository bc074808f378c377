package translation

import (
	"bytes"
	"encoding/json"

	"lengthwise/internal/base/jsonindex"
	"lengthwise/internal/base/jsonwrite"
)

// invalidInputField wraps tool arguments that are not a JSON object, so that their reader sees them instead of an empty input.
const invalidInputField = "INVALID_JSON"

// maxArgumentDepth is the nesting limit of encoding/json, which encodes the result of ConvertArguments.
const maxArgumentDepth = 10000

// IsObject reports whether ConvertArguments would leave arguments unchanged.
func IsObject(arguments string) bool {
	root, isValid := jsonindex.Parse(arguments, maxArgumentDepth)
	return isValid && len(root.Raw) == len(arguments) && arguments[0] == '{'
}

// ConvertArguments returns a tool call's arguments as a JSON object, even if the call is truncated or malformed.
func ConvertArguments(arguments []byte) json.RawMessage {
	switch trimmed := bytes.TrimSpace(arguments); {
	case len(trimmed) == 0:
		return json.RawMessage("{}")
	case IsObject(string(trimmed)):
		return trimmed
	default:
		return jsonwrite.Encode(map[string]string{invalidInputField: string(arguments)})
	}
}
