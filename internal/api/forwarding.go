package api

import (
	"math/rand/v2"
	"net/http"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// largeVectorCount is the number of vectors whose result could delay the tokens that share a connection with it.
const largeVectorCount = 3

// newForwardingHandler answers the POST of an embedding or rerank request with a server's response.
func newForwardingHandler(endpoint request.Endpoint) handler {
	return func(call *call) error {
		result, err := call.forwardBody(endpoint)
		switch {
		case err != nil:
			RemoveRequestID(call.writer.Header())
			return err
		case result.Failure != nil:
			return call.newTerminalError(result.Failure)
		case !call.reader.reservation.TryResize(int64(len(result.Body))):
			return errReaderMemory
		}
		return call.writeResult(result.Body)
	}
}

func (call *call) forwardBody(endpoint request.Endpoint) (*request.ForwardedResult, error) {
	defer call.releaseBody()
	ctx, leaveGate := call.observeDeferral()
	defer leaveGate()
	body, err := call.readAdmittedBody("")
	if err != nil {
		call.scheduleRetry("", body, err)
		return nil, err
	}
	forwarded, err := call.parseForwardedCall(endpoint, body)
	if err != nil {
		return nil, err
	}
	call.setRequestID(request.ID(forwarded.Id))
	call.announceAcceptance() // A proxy would otherwise repeat a slow call.
	return call.backend.Forward(ctx, forwarded)
}

func (call *call) parseForwardedCall(endpoint request.Endpoint, body []byte) (*request.ForwardedCall, error) {
	parsed, vectorCount, err := openai.ParseForwardedRequest(endpoint, body, largeVectorCount)
	if err != nil {
		return nil, err
	}
	target, _, err := call.selectTarget(parsed)
	if err != nil {
		return nil, err
	}
	maxWait, err := parseMaxWait(call.request.Header)
	if err != nil {
		return nil, err
	}
	spec := call.buildTargetSpec(parsed, target)
	spec.MaxWait = maxWait.Microseconds()
	spec.AffinityKey = rand.Uint64() // No server has a prefix that the call should follow.
	id := request.NewID(0, time.Now())
	return &request.ForwardedCall{Id: id[:], Spec: spec, HasLargeResult: vectorCount >= largeVectorCount}, nil
}

func newEndpointError(model string, expected request.Endpoint) error {
	err := newError(http.StatusBadRequest, "unsupported_model_endpoint",
		"The model %.256q does not serve this endpoint; use %s.", model, expected.GetPath())
	err.Param = "model"
	return err
}
