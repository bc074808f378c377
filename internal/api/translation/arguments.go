package translation

import (
	"bytes"
	"encoding/json"

	"lengthwise/internal/base/jsonwrite"
)

// invalidInputField wraps tool arguments that are not a JSON object, so that their reader sees them instead of an empty input.
const invalidInputField = "INVALID_JSON"

// ConvertArguments returns a tool call's arguments as a JSON object, even if the call is truncated or malformed.
func ConvertArguments(arguments []byte) json.RawMessage {
	switch trimmed := bytes.TrimSpace(arguments); {
	case len(trimmed) == 0:
		return json.RawMessage("{}")
	case trimmed[0] == '{' && json.Valid(trimmed):
		return trimmed
	default:
		return jsonwrite.Encode(map[string]string{invalidInputField: string(arguments)})
	}
}
