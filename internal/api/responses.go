package api

import (
	"cmp"
	"net/http"
	"strconv"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/fingerprint"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

func parseResponseBody(body []byte) (submission, error) {
	parsed, err := responses.ParseRequest(body)
	if err != nil {
		return submission{}, err
	}
	return submission{
		parsed: parsed.Chat, fingerprint: fingerprint.Compute("RESPONSES", parsed.Body),
		presentation: append(presentation{formatResponses}, parsed.Settings...), background: parsed.Background,
	}, nil
}

func createResponse(call *call) error {
	accepted, err := call.submitRequest(parseResponseBody)
	switch {
	case err != nil:
		return err
	case call.observation.Stream:
		return call.streamStored(accepted.resumeAfter, newRenderer)
	case accepted.spec.Background && accepted.hasKey:
		return call.writeResponseObject(call.readLocalView)
	case accepted.spec.Background: // This must not fail: an SDK would retry and start a second generation.
		return call.writeResponseObject(func() (request.View, error) {
			return request.View{Summary: &request.Summary{Spec: accepted.spec}}, nil
		})
	default:
		return call.writeResponseObject(call.waitForSuccess)
	}
}

func getResponse(call *call) error {
	stream, resumeAfter, err := call.parseRetrieveParameters()
	if err != nil {
		return err
	}
	if !stream {
		return call.writeResponseObject(call.getView)
	}
	return call.streamRetrieved(resumeAfter, func(id request.ID, spec *request.Spec) (eventstream.Renderer, error) {
		if _, err := getResponseSettings(spec); err != nil {
			return nil, err
		}
		return newRenderer(id, spec)
	})
}

func cancelResponse(call *call) error {
	if err := call.backend.Cancel(call.request.Context(), call.observation.Caller, call.observation.ID); err != nil {
		return err
	}
	return call.writeResponseObject(call.getView)
}

func deleteResponse(call *call) error { return call.deleteObject("response") }

// requireResponse keeps a mutation from reaching a request that another endpoint created.
func requireResponse(next handler) handler {
	return requireID(func(call *call) error {
		view, err := call.readLocalView()
		if err != nil {
			return err
		}
		if _, err := getResponseSettings(view.Spec); err != nil {
			return err
		}
		return next(call)
	})
}

func (call *call) writeResponseObject(readView func() (request.View, error)) error {
	view, err := readView()
	if err != nil {
		return err
	}
	settings, err := getResponseSettings(view.Spec)
	if err != nil {
		return err
	}
	return call.writeResult(responses.BuildResponse(call.observation.ID, view, settings))
}

func getResponseSettings(spec *request.Spec) ([]byte, error) {
	if presentation(spec.GetPresentation()).getFormat() != formatResponses {
		return nil, newError(http.StatusNotFound, "request_not_found", "The request was not created by /v1/responses; use /v1/requests/{id}.")
	}
	return spec.Presentation[1:], nil
}

// parseRetrieveParameters also reads the body of the GET, where the official Go SDK sends stream.
func (call *call) parseRetrieveParameters() (stream bool, resumeAfter int, err error) {
	defer call.releaseBody()
	body, err := call.readBody()
	if err == nil && len(body) > 0 {
		body, err = openai.ValidateJSON(body)
	}
	if err != nil {
		return false, 0, err
	}
	query := call.request.URL.Query()
	getParameter := func(name string) string { return cmp.Or(query.Get(name), gjson.GetBytes(body, name).String()) }
	streamText := cmp.Or(getParameter("stream"), "false")
	if stream, err = strconv.ParseBool(streamText); err != nil {
		return false, 0, openai.NewInvalidRequestError("stream", "invalid_value", "Invalid value for 'stream': expected true or false, got %.64q.", streamText)
	}
	startingAfter, err := parseEventNumber("starting_after", getParameter("starting_after"))
	if err != nil {
		return false, 0, err
	}
	lastEventID, err := parseLastEventID(call.request.Header) // An EventSource reconnects with its original URL.
	return stream, max(startingAfter, lastEventID), err
}
