package api

import (
	"context"
	"net/http"
	"time"

	"lengthwise/internal/batch"
	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

var protocolsByEndpoint = map[string]Protocol{
	batch.EndpointChat:        completionProtocol{endpoint: request.Endpoint_CHAT},
	batch.EndpointCompletions: completionProtocol{endpoint: request.Endpoint_COMPLETIONS},
	batch.EndpointResponses:   responsesProtocol{},
}

// openLineCall returns a call that has no client. After a success, the caller must release its body.
func (server *Server) openLineCall(ctx context.Context, caller, endpoint string, body []byte) (*call, error) {
	call := &call{
		server: server, backend: server.options.Backend, protocol: protocolsByEndpoint[endpoint],
		request:     (&http.Request{}).WithContext(ctx),
		observation: telemetry.Observation{Caller: caller, StartTime: time.Now()},
		bodyMemory:  server.bodies.NewReservation(),
	}
	if int64(len(body)) > server.options.Limits.MaxBodyBytes {
		return nil, call.newBodySizeError()
	}
	return call, call.reserveBodyBytes(int64(len(body)))
}

// InspectLine implements batchservice.Translator.
func (server *Server) InspectLine(ctx context.Context, caller, endpoint string, body []byte) (*request.Spec, error) {
	call, err := server.openLineCall(ctx, caller, endpoint, body)
	if err != nil {
		return nil, err
	}
	defer call.releaseBody()
	submitted, err := call.parseSubmission("", body)
	if err != nil {
		return nil, err
	}
	target, _, err := call.selectTarget(submitted.Chat)
	if err != nil {
		return nil, err
	}
	return call.buildTargetSpec(submitted.Chat, target), nil
}

// BuildLineSpec implements batchservice.Translator.
func (server *Server) BuildLineSpec(ctx context.Context, caller, endpoint string, body []byte) (*request.Spec, error) {
	call, err := server.openLineCall(ctx, caller, endpoint, body)
	if err != nil {
		return nil, err
	}
	defer call.releaseBody()
	spec, _, err := call.parseSpec(ctx, "", body) // A line waits for its pool instead of overflowing.
	if err != nil {
		return nil, err
	}
	spec.ServiceTier = "" // The batch decides on the priority of its lines.
	return spec, nil
}

// EncodeLineResult implements batchservice.Translator.
func (server *Server) EncodeLineResult(endpoint string, id request.ID, view request.View) []byte {
	return protocolsByEndpoint[endpoint].EncodeResult(id, view)
}
