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

func (messagesProtocol) ParseRequest(body []byte, options ParseOptions) (Submission, error) {
	parsed, err := messages.ParseRequest(body)
	if err != nil {
		return Submission{}, err
	}
	if options.IsUpgrading {
		return Submission{}, newUpgradeError("The Messages API")
	}
	format := formatMessages
	if parsed.ShowsThinking {
		format = formatMessagesWithThinking
	}
	return Submission{Chat: parsed.Chat, Fingerprint: fingerprint.Compute("MESSAGES", parsed.Body), Presentation: []byte{format}}, nil
}

func (messagesProtocol) NewRenderer(id request.ID, spec *request.Spec) eventstream.Renderer {
	return messages.NewRenderer(id, spec, getFormat(spec) == formatMessagesWithThinking)
}

func (messagesProtocol) EncodeResult(id request.ID, view request.View) []byte {
	return messages.BuildMessage(id, view, getFormat(view.Spec) == formatMessagesWithThinking)
}

func (messagesProtocol) EncodeError(err *openai.Error) []byte { return messages.EncodeError(err) }
