package proxy

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/openai"
)

const (
	idempotencyKeyHeader = "Idempotency-Key"
	lastEventIDHeader    = "Last-Event-ID"
	requestIDHeader      = "X-Request-Id"
	retryCountHeader     = "X-Stainless-Retry-Count"
	keyPrefix            = "proxy-"

	// statusPath is answered by the proxy itself, to clients on loopback.
	statusPath      = "/proxy/status"
	copyBufferBytes = 4 << 10
	// lingerTimeout is the time for which a response is still read after its client has left. SDKs disconnect at the
	// last event, just before the end of the body, and that should cost neither a cancellation nor the connection.
	lingerTimeout = 50 * time.Millisecond
)

var (
	// unforwardedHeaders concern one connection only.
	unforwardedHeaders = []string{
		"Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Proxy-Connection", "Te", "Trailer",
		"Transfer-Encoding", "Upgrade", "Http2-Settings", "Expect", "Accept-Encoding",
		directory.DirectoryHeader, directory.CallerHeader, directory.ReplicaHeader, directory.ClusterHeader,
	}
	copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}
)

// call is the state of one client's exchange.
type call struct {
	proxy  *Proxy
	writer http.ResponseWriter
	source *http.Request
	body   requestBody
	// ctx bounds the attempts. It outlives the client's connection until the request has an ID.
	ctx  context.Context
	stop context.CancelFunc
	// key is the idempotency key that the proxy added, or "".
	key string
	// fingerprint is set if the client is an SDK, which may repeat the call without knowing key.
	fingerprint *fingerprint
	// isCancellable reports that the request must end when the client leaves.
	isCancellable bool
	// preferredReplica, if set, gets the first attempt.
	preferredReplica *replica
	// isInDoubt reports that a replica may have acted on an attempt that failed, or may still do so.
	isInDoubt atomic.Bool
	// hasResponded reports that the client has been sent the headers.
	hasResponded atomic.Bool
	abandonOnce  sync.Once

	// requestID is set, and accepted closed, once a replica has stored the request.
	requestID atomic.Pointer[string]
	accepted  chan struct{}
}

type callKey struct{}

func isCreation(source *http.Request) bool {
	return source.Method == http.MethodPost && api.IsCreationPath(source.URL.Path)
}

func isBatchCreation(source *http.Request) bool {
	return source.Method == http.MethodPost && source.URL.Path == "/v1/batches"
}

func (proxy *Proxy) serveCall(writer http.ResponseWriter, source *http.Request) {
	source.URL.Path = path.Clean("/" + source.URL.Path)
	if proxy.answerLocally(writer, source) {
		return
	}
	proxy.counters.calls.Add(1)
	call := &call{proxy: proxy, writer: writer, source: source, accepted: make(chan struct{})}
	if err := call.verifyCredentials(); err != nil {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(bodyTimeout))
		writeRefusal(writer, source, err)
		return
	}
	call.body.reservation = proxy.bodies.NewReservation()
	defer call.body.release()
	data, err := call.body.read(writer, source, proxy.options.MaxBodyBytes)
	if err != nil {
		writeRefusal(writer, source, err)
		return
	}
	removeUnforwardedHeaders(source.Header)
	if isCreation(source) {
		call.assignKey(data)
		call.preferredReplica = proxy.pool.findLeader(source.Header, source.Header.Get(idempotencyKeyHeader))
	} else if isBatchCreation(source) && len(source.Header.Values(idempotencyKeyHeader)) == 0 {
		source.Header.Set(idempotencyKeyHeader, keyPrefix+rand.Text()) // A repetition on another replica finds the batch.
	}
	if !call.forward(int64(len(data))) {
		panic(http.ErrAbortHandler) // A clean end would make a broken stream look complete.
	}
}

func (proxy *Proxy) answerLocally(writer http.ResponseWriter, source *http.Request) bool {
	switch urlPath := source.URL.Path; {
	case source.Method != http.MethodGet && source.Method != http.MethodHead:
		return false
	case urlPath == "/healthz":
		writeJSON(writer, http.StatusOK, []byte(`{"status":"ok"}`))
	case strings.HasPrefix(urlPath, "/readyz") && !proxy.pool.hasReadyReplica():
		writeError(writer, source, api.NewError(http.StatusServiceUnavailable, "not_ready", "No replica is ready."))
	case urlPath == statusPath && !isLocalProgram(source):
		writeError(writer, source, api.NewError(http.StatusNotFound, "unknown_url",
			"%s is served only on loopback.", urlPath))
	case urlPath == statusPath:
		body, _ := json.Marshal(proxy.GetStatus()) // Strings and integers always encode.
		writeJSON(writer, http.StatusOK, body)
	default:
		return false
	}
	return true
}

// assignKey leaves a client's own key alone. That client can return for its request, which therefore keeps running.
func (call *call) assignKey(data []byte) {
	header := call.source.Header
	if len(header.Values(idempotencyKeyHeader)) > 0 {
		return
	}
	// A new key would splice a new generation onto the events that the client has. A replica refuses the call instead.
	if !api.IsFromStart(call.source) {
		return
	}
	header.Del(lastEventIDHeader)
	call.isCancellable = call.source.URL.Path != "/v1/responses" || !gjson.GetBytes(data, "background").Bool()
	if retryCount, err := strconv.Atoi(header.Get(retryCountHeader)); err == nil {
		call.fingerprint = computeFingerprint(call.source, data)
		if retryCount > 0 {
			call.adoptHeldKey()
		}
	}
	if call.key == "" {
		call.key = call.proxy.pool.generateKey(call, data)
	}
	header.Set(idempotencyKeyHeader, call.key)
}

// forward returns false if the client's response is incomplete.
func (call *call) forward(bodySize int64) (isComplete bool) {
	call.ctx, call.stop = context.WithCancel(context.WithValue(call.proxy.ctx, callKey{}, call))
	defer call.stop()
	defer context.AfterFunc(call.source.Context(), call.handleDisconnect)()

	outgoing := (&http.Request{
		Method: call.source.Method, Header: call.source.Header,
		URL: &url.URL{Path: call.source.URL.Path, RawQuery: call.source.URL.RawQuery},
	}).WithContext(call.ctx)
	if bodySize > 0 {
		outgoing.ContentLength, outgoing.GetBody = bodySize, call.body.open
		outgoing.Body, _ = call.body.open()
	}
	response, err := call.proxy.transport.RoundTrip(outgoing)
	if err == nil {
		defer response.Body.Close()
	}
	call.body.release()
	if call.source.Context().Err() == nil && call.writeResponse(response, err) {
		call.abandonOnce.Do(func() {}) // A disconnect from here on abandons nothing.
		return true
	}
	if call.source.Context().Err() != nil { // A failed write ends that context too.
		call.abandonRequest()
	}
	call.abandonOnce.Do(func() {}) // A client whose response the proxy aborts has the ID, and can resume.
	return false
}

// writeResponse passes on response, or reports err. It returns false if the client's response is incomplete.
func (call *call) writeResponse(response *http.Response, err error) bool {
	status := http.StatusServiceUnavailable
	if err == nil {
		status = response.StatusCode
		removeUnforwardedHeaders(response.Header)
		maps.Copy(call.writer.Header(), response.Header)
	}
	isInDoubt := call.isInDoubt.Load()
	if isInDoubt && (err != nil || status == http.StatusTooManyRequests || isRetriable(response)) {
		call.offerRetry()
	}
	call.hasResponded.Store(true)
	switch {
	case err != nil:
		writeError(call.writer, call.source, call.newUnavailableError(err))
	case isInDoubt && status == http.StatusTooManyRequests: // A 429 would claim that nothing will run.
		writeError(call.writer, call.source, api.NewError(http.StatusServiceUnavailable, "unavailable",
			"A replica refused the request as overloaded, but one that failed earlier may still store it."))
	case isInDoubt && status == http.StatusGone && call.source.Method == http.MethodDelete:
		writeJSON(call.writer, http.StatusOK, // The attempt that failed may have deleted the result.
			api.EncodeDeletion(call.source.URL.Path, response.Header.Get(requestIDHeader)))
	default:
		return call.copyResponse(response)
	}
	return true
}

// newUnavailableError describes an error of the pool.
func (call *call) newUnavailableError(err error) *openai.Error {
	if errors.Is(err, errConnectionLimit) {
		return api.NewError(http.StatusServiceUnavailable, "too_many_connections",
			"The replicas have reached their limit of connections.")
	}
	return api.NewError(http.StatusServiceUnavailable, "unavailable",
		"No replica answered within %s. The proxy's log has the cause.", call.proxy.options.RetryTimeout)
}

// offerRetry precedes a 503 for a request that may be stored. It leaves the request to one kind of retry, because two
// kinds could give it to two calls: an SDK's retry takes the held key, and any other client gets the ID.
func (call *call) offerRetry() {
	header := call.writer.Header()
	if call.fingerprint != nil {
		api.RemoveRequestID(header)
		call.abandonRequest()
	} else if id := call.requestID.Load(); id != nil {
		header.Set(requestIDHeader, *id)
	}
}

func (call *call) recordAcceptance(requestID string) {
	if requestID != "" && call.requestID.CompareAndSwap(nil, &requestID) {
		close(call.accepted)
	}
}

// copyResponse reports whether it reached the end of the body.
func (call *call) copyResponse(response *http.Response) bool {
	call.writer.WriteHeader(response.StatusCode)
	controller, buffer := http.NewResponseController(call.writer), copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	if response.ContentLength < 0 {
		httpserver.PrepareStream(call.writer, call.source)
		if controller.Flush() != nil { // A queued stream has an ID before it has an event.
			return false
		}
	}
	var deadlineTime time.Time
	for {
		byteCount, err := response.Body.Read(buffer[:])
		// The end of the body is a write too. A new deadline for each token would be costly.
		if now := time.Now(); now.Sub(deadlineTime) > time.Second {
			deadlineTime = now
			_ = controller.SetWriteDeadline(now.Add(writeTimeout))
		}
		if byteCount > 0 {
			if _, err := call.writer.Write(buffer[:byteCount]); err != nil || controller.Flush() != nil {
				return false
			}
		}
		if err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

func removeUnforwardedHeaders(header http.Header) {
	for _, value := range header.Values("Connection") {
		for name := range strings.SplitSeq(value, ",") {
			header.Del(strings.TrimSpace(name))
		}
	}
	for _, name := range unforwardedHeaders {
		delete(header, name)
	}
}
