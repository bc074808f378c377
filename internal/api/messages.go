package api

import (
	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/fingerprint"
	"lengthwise/internal/api/messages"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// messagesProtocol is Anthropic's Messages API.
type messagesProtocol struct{}

func (protocol messagesProtocol) ParseRequest(body []byte, _ ParseOptions) (Submission, error) {
	parsed, err := messages.ParseRequest(body)
	if err != nil {
		return Submission{}, err
	}
	presentation := []byte{formatMessages4, byte(parsed.Thinking)}
	return Submission{
		Chat: parsed.Chat, Fingerprint: protocol.ComputeFingerprint(parsed.Document), Presentation: presentation,
	}, nil
}

func decodeMessagePresentation(spec *request.Spec) messages.Presentation {
	switch getFormat(spec) {
	case formatMessages4:
		return messages.Presentation{Version: 4, Thinking: messages.ThinkingDisplay(spec.Presentation[1])}
	case formatMessages3:
		return messages.Presentation{Version: 3, Thinking: messages.ThinkingDisplay(spec.Presentation[1])}
	case formatMessagesWithThinking:
		return messages.Presentation{Version: 2, Thinking: messages.ThinkingShown}
	default:
		return messages.Presentation{Version: 2}
	}
}

func (messagesProtocol) ComputeFingerprint(document openai.Document) []byte {
	return fingerprint.Compute("MESSAGES", document.Root)
}

func (messagesProtocol) NewRenderer(id request.ID, spec *request.Spec) eventstream.Renderer {
	return messages.NewRenderer(id, spec, decodeMessagePresentation(spec))
}

func (messagesProtocol) EncodeResult(id request.ID, view request.View) []byte {
	return messages.BuildMessage(id, view, decodeMessagePresentation(view.Spec))
}

func (messagesProtocol) EncodeError(err *openai.Error) []byte { return messages.EncodeError(err) }
