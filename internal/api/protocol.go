package api

import (
	"net/http"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// Protocol is one wire format of the client API. Its methods perform no I/O.
type Protocol interface {
	// ParseRequest validates a body and translates it for the servers. Its errors are of type *openai.Error.
	ParseRequest(body []byte, options ParseOptions) (Submission, error)
	// ComputeFingerprint returns Submission.Fingerprint.
	ComputeFingerprint(document openai.Document) []byte
	// NewRenderer returns the renderer of a request that this protocol created. It does not retain spec's body.
	NewRenderer(id request.ID, spec *request.Spec) eventstream.Renderer
	// EncodeResult returns the response to a non-streaming call.
	EncodeResult(id request.ID, view request.View) []byte
	// EncodeError returns the body of an error response.
	EncodeError(err *openai.Error) []byte
}

// ParseOptions is the state on which parsing depends.
type ParseOptions struct {
	Responses responses.Options
}

// Submission is a parsed request body of any protocol.
type Submission struct {
	// Missing lists the stored responses that parsing needs. Unless it is empty, no other field is set.
	Missing []responses.Reference
	Chat    *openai.Request
	// The other fields are those of request.Spec.
	Fingerprint, Presentation []byte
	Background, KeepsBody     bool
	AdditionalToolCount       uint32
}

// Spec.Presentation is a format byte and that format's parameters. Empty means formatCompletion.
// The values are part of the disk format. New Responses and Messages get the last two.
const (
	formatCompletion byte = iota
	formatCompletionWithUsage
	formatLegacyResponses
	formatResponses
	formatMessages
	formatMessagesWithThinking
	formatResponses3
	// formatMessages3 is followed by a messages.ThinkingDisplay.
	formatMessages3
	formatResponses4
	// formatMessages4 has the parameter of formatMessages3.
	formatMessages4
)

var protocolsByFormat = [...]Protocol{
	formatCompletion: completionProtocol{}, formatCompletionWithUsage: completionProtocol{},
	formatLegacyResponses: responsesProtocol{}, formatResponses: responsesProtocol{},
	formatMessages: messagesProtocol{}, formatMessagesWithThinking: messagesProtocol{},
	formatResponses3: responsesProtocol{}, formatMessages3: messagesProtocol{},
	formatResponses4: responsesProtocol{}, formatMessages4: messagesProtocol{},
}

func getFormat(spec *request.Spec) byte {
	if len(spec.GetPresentation()) == 0 {
		return formatCompletion
	}
	return spec.Presentation[0]
}

// newRenderer returns a renderer for the format in which the request was created.
func newRenderer(id request.ID, spec *request.Spec) (eventstream.Renderer, error) {
	format := getFormat(spec)
	if int(format) >= len(protocolsByFormat) {
		return nil, newError(http.StatusServiceUnavailable, "unknown_format",
			"The request has stream format %d, which this replica's version cannot render. Retry on another replica.", format)
	}
	return protocolsByFormat[format].NewRenderer(id, spec), nil
}

// openAIEnvelope provides the error format of the OpenAI protocols.
type openAIEnvelope struct{}

func (openAIEnvelope) EncodeError(err *openai.Error) []byte { return err.EncodeBody() }
