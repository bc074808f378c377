package api

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/multiplex"
	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/telemetry"
)

// errAborted makes a call close its connection without completing the response.
var errAborted = errors.New("response aborted")

// call is the state of one HTTP exchange.
type call struct {
	server   *Server
	backend  Backend
	protocol Protocol
	writer   http.ResponseWriter
	// multiplexed is writer over HTTP/2, and otherwise nil.
	multiplexed *multiplex.Stream
	request     *http.Request
	connection  clientConnection
	// observation also holds the call's caller and request ID.
	observation   telemetry.Observation
	hasUnreadBody bool
	bodyMemory    overload.Reservation
	reader        readerMemory
	isInGate      bool
	// isDelivering reports that the call owes the backend an EndDelivery.
	isDelivering bool
}

func (server *Server) adaptHandler(route string, protocol Protocol, handle handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, httpRequest *http.Request) {
		call := &call{
			server: server, backend: server.options.Backend, protocol: protocol, writer: writer, request: httpRequest,
			connection: httpRequest.Context().Value(connectionKey{}).(clientConnection),
			observation: telemetry.Observation{
				Route: route, StartTime: time.Now(), Traceparent: parseTraceparent(httpRequest.Header),
			},
			hasUnreadBody: httpRequest.ContentLength != 0,
			bodyMemory:    server.bodies.NewReservation(),
			reader:        readerMemory{reservation: server.readers.NewReservation()},
		}
		defer call.releaseReader()
		call.multiplexed, _ = writer.(*multiplex.Stream)
		call.runHandler(handle)
		if observe := server.options.Observer; observe != nil {
			call.observation.Duration = time.Since(call.observation.StartTime)
			observe(call.observation)
		}
		if call.observation.Aborted {
			panic(http.ErrAbortHandler)
		}
	}
}

func (call *call) runHandler(handle handler) {
	limits := &call.server.options.Limits
	if call.hasUnreadBody { // net/http clears the deadline at the end of the body.
		_ = http.NewResponseController(call.writer).SetReadDeadline(call.observation.StartTime.Add(limits.BodyTimeout))
	}
	exceedsCallLimit := false
	if call.isMultiplexed() {
		exceedsCallLimit = call.server.multiplexedCallCount.Add(1) > int64(limits.maxStreamCount)
		defer call.server.multiplexedCallCount.Add(-1)
	}
	if call.applyCORS() {
		handle = answerPreflight
	}
	var err error
	if call.connection.exceedsLimit || call.server.isDraining.Load() {
		call.writer.Header().Set("Connection", "close")
	}
	switch {
	// A failed liveness probe would restart a busy replica.
	case (call.connection.exceedsLimit || exceedsCallLimit) && call.observation.Route != healthRoute:
		err = call.newCapacityError("too_many_connections",
			"This replica has reached its limit of %d connections or %d HTTP/2 streams, or of open files.",
			limits.MaxConnections, limits.maxStreamCount)
	case countHeaderBytes(call.request) > limits.MaxHeaderBytes:
		err = newError(http.StatusRequestHeaderFieldsTooLarge, "headers_too_large",
			"The request's URL and headers exceed the limit of %d bytes.", limits.MaxHeaderBytes)
	default:
		err = handle(call)
	}
	switch {
	case err == nil:
	case call.observation.Status != 0 || errors.Is(err, errAborted):
		call.observation.Aborted = true
	default:
		call.observation.Aborted = call.writeError(err) != nil
	}
	if call.observation.Status == 0 {
		call.observation.Status = statusClientClosedRequest
	}
}

func (call *call) setRequestID(id request.ID) {
	call.observation.ID = id
	text := id.String()
	call.writer.Header().Set("X-Request-Id", text)
	if call.protocol == (messagesProtocol{}) {
		call.writer.Header().Set("Request-Id", text)
	}
}

// RemoveRequestID removes the request's ID from the headers of a response.
func RemoveRequestID(header http.Header) {
	header.Del("X-Request-Id")
	header.Del("Request-Id")
}

// getView performs a linearizable read of the call's request.
func (call *call) getView() (request.View, error) {
	view, err := call.backend.Get(call.request.Context(), call.observation.Caller, call.observation.ID)
	if err != nil {
		return view, err
	}
	call.recordView(view)
	return hideRestartableOutput(view), call.admitReader(view, call.observation.Stream)
}

// hideRestartableOutput removes the output of an unfinished request whose reply may yet start again on other servers.
func hideRestartableOutput(view request.View) request.View {
	if !view.IsFinished() && fit.CanRestart(view.Spec) {
		view.Output = nil
	}
	return view
}

// pollView is getView for a status call.
func (call *call) pollView() (request.View, error) {
	view, err := call.getView()
	if err == nil {
		call.backend.RecordPoll(call.request.Context(), view.Summary)
	}
	return view, err
}

func (call *call) openSubscription() (request.Subscription, error) {
	return call.backend.Subscribe(call.request.Context(), call.observation.Caller, call.observation.ID)
}

// readLocalView returns the local replica's state of the call's request, which may lag.
func (call *call) readLocalView() (request.View, error) {
	subscription, err := call.openSubscription()
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	return subscription.Read()
}

func (call *call) recordView(view request.View) {
	observation := &call.observation
	if observation.Summary != view.Summary {
		observation.Summary, observation.Model = view.Summary, view.GetSpec().GetModel()
	}
	observation.RecordOutput(view)
}

func (call *call) writeValue(value any) error { return call.writeResult(jsonwrite.Encode(value)) }

func (call *call) writeResult(body []byte) error { return call.writeJSON(http.StatusOK, body) }

// writeJSON does not modify body, which other calls may share.
func (call *call) writeJSON(status int, body []byte) error {
	header := call.writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("Content-Length", strconv.Itoa(len(body)+len("\n")))
	refusesBody := call.hasUnreadBody && status != http.StatusOK && !call.isMultiplexed()
	if refusesBody {
		header.Set("Connection", "close")
		_ = http.NewResponseController(call.writer).EnableFullDuplex()
	}
	call.writeHeader(status)
	if err := call.writeData(body); err != nil {
		return err
	}
	if _, err := io.WriteString(call.writer, "\n"); err != nil {
		return err
	}
	if refusesBody {
		call.discardBody()
	}
	return nil
}

func (call *call) writeData(data []byte) error { return call.writeParts(call.writer, data) }

// writeParts extends the deadline after each part, so that a client which keeps reading gets data of any size.
func (call *call) writeParts(destination io.Writer, data []byte) error {
	for part := range slices.Chunk(data, nonblocking.MaxWriteBytes) {
		if _, err := destination.Write(part); err != nil {
			return err
		}
		if len(part) < len(data) {
			call.extendWriteDeadline()
		}
	}
	return nil
}

func (call *call) writeHeader(status int) {
	if call.isDelivering && status == http.StatusOK && call.request.Context().Err() == nil {
		call.endDelivery(true)
	}
	call.observation.Status = status
	call.writer.Header().Set("Cache-Control", "no-store")
	call.extendWriteDeadline()
	call.writer.WriteHeader(status)
}

// extendWriteDeadline gives at least Limits.WriteTimeout to every write that starts before the next keep-alive tick.
func (call *call) extendWriteDeadline() {
	options := &call.server.options
	deadline := time.Now().Add(options.Limits.WriteTimeout + options.KeepAliveInterval)
	_ = http.NewResponseController(call.writer).SetWriteDeadline(deadline)
}

// discardBody sends the refusal and then reads on, because many clients read no response until their upload ends.
func (call *call) discardBody() {
	const maxDiscardedBytes = 64 << 20
	if http.NewResponseController(call.writer).Flush() == nil {
		_, _ = io.CopyN(io.Discard, call.request.Body, call.server.options.Limits.MaxBodyBytes+maxDiscardedBytes)
	}
}
