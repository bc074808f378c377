package api

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/fingerprint"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// responsesProtocol is the Responses API. Its presentation has InstructionSize as a varint from version 2 on, the
// number of Ancestors and their IDs from version 4 on, and then Settings.
type responsesProtocol struct{ openAIEnvelope }

// responseFormats holds the format of each responses.Presentation.Version, from 1.
var responseFormats = []byte{formatLegacyResponses, formatResponses, formatResponses3, formatResponses4}

func (protocol responsesProtocol) ParseRequest(body []byte, options ParseOptions) (Submission, error) {
	parsed, err := responses.ParseRequest(body, options.Responses)
	switch {
	case err != nil:
		return Submission{}, err
	case len(parsed.Missing) > 0:
		return Submission{Missing: parsed.Missing}, nil
	}
	prefix := binary.AppendUvarint([]byte{formatResponses4}, uint64(parsed.Presentation.InstructionSize))
	prefix = binary.AppendUvarint(prefix, uint64(len(parsed.Presentation.Ancestors)))
	for _, ancestor := range parsed.Presentation.Ancestors {
		prefix = append(prefix, ancestor[:]...)
	}
	return Submission{
		Chat: parsed.Chat, Fingerprint: protocol.ComputeFingerprint(parsed.Document),
		Presentation: append(prefix, parsed.Presentation.Settings...), Background: parsed.Background, KeepsBody: !parsed.Chat.Transient,
		AdditionalToolCount: parsed.Presentation.AdditionalToolCount,
	}, nil
}

func (responsesProtocol) ComputeFingerprint(document openai.Document) []byte {
	return fingerprint.Compute("RESPONSES", document.Root)
}

func (responsesProtocol) NewRenderer(id request.ID, spec *request.Spec) eventstream.Renderer {
	return responses.NewRenderer(id, spec, decodeResponsePresentation(spec))
}

func (responsesProtocol) EncodeResult(id request.ID, view request.View) []byte {
	return responses.BuildResponse(id, view, decodeResponsePresentation(view.Spec))
}

func isResponse(spec *request.Spec) bool { return slices.Contains(responseFormats, getFormat(spec)) }

func decodeResponsePresentation(spec *request.Spec) responses.Presentation {
	version, parameters := 1+slices.Index(responseFormats, getFormat(spec)), spec.Presentation[1:]
	if getFormat(spec) == formatLegacyResponses {
		return responses.Presentation{Version: version, Settings: parameters}
	}
	instructionSize, byteCount := binary.Uvarint(parameters)
	presentation := responses.Presentation{
		Version: version, InstructionSize: int(instructionSize), Settings: parameters[byteCount:],
		AdditionalToolCount: spec.AdditionalToolCount,
	}
	if version >= 4 {
		ancestorCount, byteCount := binary.Uvarint(presentation.Settings)
		remainder := presentation.Settings[byteCount:]
		for range ancestorCount {
			presentation.Ancestors = append(presentation.Ancestors, request.ID(remainder))
			remainder = remainder[len(request.ID{}):]
		}
		presentation.Settings = remainder
	}
	return presentation
}

func getResponse(call *call) error {
	stream, resumeAfter, err := call.parseRetrieveParameters()
	if err != nil {
		return err
	}
	if !stream {
		return call.writeResponseObject()
	}
	return call.streamRetrieved(resumeAfter, func(id request.ID, spec *request.Spec) (eventstream.Renderer, error) {
		if err := checkIsResponse(spec); err != nil {
			return nil, err
		}
		return newRenderer(id, spec)
	})
}

func cancelResponse(call *call) error {
	if err := call.backend.Cancel(call.request.Context(), call.observation.Caller, call.observation.ID); err != nil {
		return err
	}
	return call.writeResponseObject()
}

// requireResponse keeps a mutation from reaching a request that another endpoint created.
func requireResponse(next handler) handler {
	return requireID(func(call *call) error {
		view, err := call.readLocalView()
		if errors.Is(err, request.ErrLost) {
			return next(call) // Only a Response has a presentation that is stored apart from its request.
		}
		if err != nil {
			return err
		}
		if err := checkIsResponse(view.Spec); err != nil {
			return err
		}
		return next(call)
	})
}

func (call *call) writeResponseObject() error {
	return call.writeView(func() (request.View, error) {
		view, err := call.pollView()
		if err != nil {
			return view, err
		}
		return view, checkIsResponse(view.Spec)
	}, responsesProtocol{}.EncodeResult)
}

func checkIsResponse(spec *request.Spec) error {
	if !isResponse(spec) {
		return newError(http.StatusNotFound, "request_not_found", "The request was not created by /v1/responses; use /v1/requests/{id}.")
	}
	return nil
}

// parseRetrieveParameters also reads the body of the GET, where the official Go SDK sends stream.
func (call *call) parseRetrieveParameters() (stream bool, resumeAfter int, err error) {
	defer call.releaseBody()
	var document openai.Document
	body, err := call.readBody()
	if err == nil && len(body) > 0 {
		document, err = openai.ValidateJSON(body)
	}
	if err != nil {
		return false, 0, err
	}
	query := call.request.URL.Query()
	getParameter := func(name string) string {
		return cmp.Or(query.Get(name), openai.GetParameter(document.Body, name).String())
	}
	streamText := cmp.Or(getParameter("stream"), "false")
	if stream, err = strconv.ParseBool(streamText); err != nil {
		return false, 0, openai.NewInvalidRequestError("stream", "invalid_value",
			"Invalid value for 'stream': expected true or false, got %.64q.", streamText)
	}
	startingAfter, err := parseEventNumber("starting_after", getParameter("starting_after"))
	if err != nil {
		return false, 0, err
	}
	lastEventID, err := parseLastEventID(call.request.Header) // An EventSource reconnects with its original URL.
	return stream, max(startingAfter, lastEventID), err
}
