package api

import "lengthwise/internal/api/messages"

// countProtocol is the Messages API for a body that is only counted.
type countProtocol struct{ messagesProtocol }

func (countProtocol) ParseRequest(body []byte, _ ParseOptions) (Submission, error) {
	parsed, err := messages.ParseCountRequest(body)
	if err != nil {
		return Submission{}, err
	}
	return Submission{Chat: parsed.Chat}, nil
}

type promptCount struct {
	InputTokens int      `json:"input_tokens"`
	Estimated   []string `json:"estimated,omitempty"`
}

// countTokens answers POST /v1/messages/count_tokens with a server's count, or else the estimate. It stores nothing.
func countTokens(call *call) error {
	defer call.releaseBody()
	defer call.leaveGate()
	body, err := call.readAdmittedBody("")
	if err != nil {
		return err
	}
	submitted, err := call.parseSubmission("", body)
	// The wait for a server must not delay submissions.
	call.leaveGate()
	call.server.uploadGate.remove(call)
	if err != nil {
		return err
	}
	chat := submitted.Chat
	target, _, err := call.selectTarget(chat)
	if err != nil {
		return err
	}
	chat.SetModel(target.Pool, target.GetServerName())
	call.observation.Model = target.Pool
	tokenCount, isKnown := 0, false
	if count := call.server.options.CountPromptTokens; count != nil {
		tokenCount, isKnown = count(call.request.Context(), call.observation.Model, chat.Body)
	}
	if isKnown {
		return call.writeValue(promptCount{InputTokens: tokenCount})
	}
	estimate := int(chat.BuildSpec(call.observation.Caller).PromptTokenCount)
	return call.writeValue(promptCount{InputTokens: estimate, Estimated: []string{"input_tokens"}})
}
