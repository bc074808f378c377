package api

import (
	"lengthwise/internal/api/completion"
	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/fingerprint"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// completionProtocol is chat or legacy completions. Only parsing uses endpoint; a stored request has its own.
type completionProtocol struct {
	openAIEnvelope
	endpoint request.Endpoint
}

func (protocol completionProtocol) ParseRequest(body []byte, _ ParseOptions) (Submission, error) {
	document, err := openai.ValidateJSON(body)
	if err != nil {
		return Submission{}, err
	}
	parsed, err := openai.ReadRequest(protocol.endpoint, document)
	if err != nil {
		return Submission{}, err
	}
	submission := Submission{Chat: parsed, Fingerprint: protocol.ComputeFingerprint(document)}
	if parsed.IncludeUsage {
		submission.Presentation = []byte{formatCompletionWithUsage}
	}
	return submission, nil
}

func (protocol completionProtocol) ComputeFingerprint(document openai.Document) []byte {
	return fingerprint.Compute(protocol.endpoint.String(), document.Root)
}

func (completionProtocol) NewRenderer(id request.ID, spec *request.Spec) eventstream.Renderer {
	return completion.NewRenderer(id, spec, getFormat(spec) == formatCompletionWithUsage)
}

func (completionProtocol) EncodeResult(id request.ID, view request.View) []byte {
	return completion.BuildResult(id, view)
}
