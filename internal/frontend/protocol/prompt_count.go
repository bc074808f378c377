package protocol

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
)

// CountFunc is api.Options.CountPromptTokens.
type CountFunc = func(ctx context.Context, model string, chatBody []byte) (tokenCount int, isKnown bool)

// EncodePromptCountCall returns the argument of transport.KindCountPrompt. A model's name has no control character.
func EncodePromptCountCall(model string, chatBody []byte) []byte {
	return slices.Concat([]byte(model), []byte{0}, chatBody)
}

// NewPromptCountHandler returns the handler of transport.KindCountPrompt, whose reply is empty for an unknown count.
func NewPromptCountHandler(count CountFunc) func(context.Context, string, []byte) ([]byte, error) {
	return func(ctx context.Context, _ string, payload []byte) ([]byte, error) {
		model, chatBody, isComplete := bytes.Cut(payload, []byte{0})
		if !isComplete {
			return nil, errors.New("expected a model, a zero byte and a body")
		}
		if tokenCount, isKnown := count(ctx, string(model), chatBody); isKnown {
			return binary.AppendUvarint(nil, uint64(tokenCount)), nil
		}
		return nil, nil
	}
}

// DecodePromptCount decodes the reply to transport.KindCountPrompt.
func DecodePromptCount(reply []byte) (tokenCount int, isKnown bool) {
	decoded, size := binary.Uvarint(reply)
	return int(decoded), size > 0
}
