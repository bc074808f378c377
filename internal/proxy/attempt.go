package proxy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/overload"
)

const (
	// missedPingCount is the number of missed pings after which one stream fails although its replica answers others.
	missedPingCount = 3
	// responseTimeout bounds any other wait of an attempt, except for the result of an accepted request.
	// It exceeds the 30 s that a replica allows for an upload.
	responseTimeout = 35 * time.Second
	// unknownKeepAliveInterval is assumed for a replica that announces no directory. It is the replicas' default.
	unknownKeepAliveInterval = time.Second
)

var (
	errReplicaSilent    = errors.New("replica stopped answering")
	errConnectionSilent = errors.New("connection stopped delivering data")
)

// attempt is one exchange with one replica. After the headers it is the response's body.
type attempt struct {
	pool    *pool
	replica *replica
	// owner is nil for a call of the proxy's own.
	owner *call
	// parent ends when the caller gives up, and ctx also when the attempt fails or ends.
	parent, ctx      context.Context
	cancel           context.CancelCauseFunc
	startTime        time.Time
	directoryVersion string
	clusterID        string
	body             io.ReadCloser
	// isRefusalFinal reports a 503 that waiting does not resolve.
	isRefusalFinal bool
	retryState
	// sendCount exceeds 1 if net/http has repeated the call, as it does when a reused connection breaks.
	sendCount int

	isStream, isAccepted atomic.Bool
	// readCount is odd while the attempt waits for its replica, and even while it waits for its client.
	readCount atomic.Uint32
	// The monitor has seen observedReadCount for silentTickCount ticks. Both are guarded by pool.mutex.
	observedReadCount uint32
	silentTickCount   int
}

// startAttempt returns nil if no replica may be used.
func (pool *pool) startAttempt(
	parent context.Context, owner *call, retries retryState, preferred, avoided *replica,
) *attempt {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	selected := preferred
	if selected == nil || selected.getState() != stateReady {
		if selected = pool.selectReplicaLocked(avoided); selected == nil {
			return nil
		}
	}
	started := &attempt{
		pool: pool, replica: selected, owner: owner, parent: parent, retryState: retries,
		startTime: time.Now(), directoryVersion: pool.directoryVersion, clusterID: pool.useClusterLocked(),
	}
	started.ctx, started.cancel = context.WithCancelCause(parent)
	started.readCount.Store(1)
	selected.attempts[started] = struct{}{}
	return started
}

// send returns a stream at its headers, and any other response once it is complete, so that a break can be retried.
func (attempt *attempt) send(original *http.Request) (*http.Response, error) {
	trace := &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { attempt.sendCount++ }, Got1xxResponse: attempt.handleInterimResponse,
	}
	outgoing := original.Clone(httptrace.WithClientTrace(attempt.ctx, trace))
	outgoing.URL = attempt.replica.buildURL(original.URL.Path, original.URL.RawQuery)
	outgoing.Header.Set(directory.ProxyHeader, attempt.directoryVersion)
	if attempt.clusterID != "" {
		outgoing.Header.Set(directory.ClusterHeader, attempt.clusterID)
	}
	outgoing.Header.Set("Connection", directory.InterimOption)
	if attempt.pool.options.RequiresAPIKeys {
		outgoing.Header.Set(directory.ExposedHeader, "true")
	}
	if original.GetBody != nil {
		outgoing.Body, _ = original.GetBody() // requestBody.open cannot fail.
	}
	response, err := attempt.replica.transport.RoundTrip(outgoing)
	if err != nil {
		attempt.isRefusalFinal = errors.Is(err, errConnectionLimit)
		return nil, attempt.finish(err)
	}
	attempt.recordHeaders(response.StatusCode, response.Header)
	attempt.readCount.Add(1)
	attempt.body, response.Body = response.Body, attempt
	if strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		attempt.isStream.Store(true)
		return response, nil
	}
	data, err := attempt.bufferBody(response, original.Method)
	if err != nil {
		return nil, err
	}
	if isRetriable(response) {
		code := gjson.GetBytes(data, "error.code").String()
		if attempt.isRefusalFinal = code != "" && code != "unavailable"; !attempt.isRefusalFinal {
			attempt.pool.recordFailure(attempt.replica, fmt.Errorf("call got status %d", response.StatusCode))
		}
	}
	return response, nil
}

// isInDoubt reports whether the attempt sent a call whose effect is unknown. response is nil after an error.
func (attempt *attempt) isInDoubt(response *http.Response) bool {
	isAnswered := response != nil &&
		(!isRetriable(response) || attempt.isRefusalFinal && response.Header.Get(requestIDHeader) == "")
	return attempt.sendCount > 1 || attempt.sendCount == 1 && !isAnswered
}

func (attempt *attempt) handleInterimResponse(status int, header textproto.MIMEHeader) error {
	if status == http.StatusProcessing {
		attempt.isAccepted.Store(true)
		attempt.recordHeaders(http.StatusOK, http.Header(header))
	}
	return nil
}

func (attempt *attempt) recordHeaders(status int, header http.Header) {
	attempt.replica.recordData()
	if attempt.owner == nil {
		return
	}
	attempt.owner.recordAcceptance(header.Get(requestIDHeader))
	attempt.owner.recordCaller(header)
	if status == http.StatusOK { // A replica that has lost its majority may have an old directory.
		attempt.pool.learnDirectory(header.Get(directory.DirectoryHeader))
	}
}

// bufferBody replaces the body with a copy in memory, and returns that. It leaves a body that does not fit.
func (attempt *attempt) bufferBody(response *http.Response, method string) ([]byte, error) {
	buffered := &bufferedBody{reservation: attempt.pool.bodies.NewReservation()}
	size := response.ContentLength
	if method == http.MethodHead || size < 0 || size > attempt.pool.bodies.Limit/2 {
		return nil, nil
	}
	if size > overload.SmallBytes && !buffered.reservation.TryResize(size) { // MaxConnections bounds the small ones.
		return nil, nil
	}
	data := make([]byte, size)
	_, err := io.ReadFull(attempt, data)
	if _ = attempt.Close(); err != nil {
		_ = buffered.Close()
		return nil, err
	}
	buffered.Reset(data)
	response.Body = buffered
	return data, nil
}

type bufferedBody struct {
	bytes.Reader
	reservation overload.Reservation
}

func (body *bufferedBody) Close() error {
	body.reservation.Release()
	return nil
}

func (attempt *attempt) Read(buffer []byte) (int, error) {
	attempt.readCount.Add(1)
	byteCount, err := attempt.body.Read(buffer)
	attempt.readCount.Add(1)
	if byteCount > 0 {
		attempt.replica.recordData()
	}
	if err != nil && err != io.EOF { //nolint:errorlint // Only a bare io.EOF is the end of the body.
		err = attempt.finish(err)
	}
	return byteCount, err
}

// Close may be called during a Read.
func (attempt *attempt) Close() error {
	_ = attempt.finish(nil)
	return attempt.body.Close()
}

// finish ends the attempt. The error that it returns does not wrap io.EOF, which would look like the end of a stream.
func (attempt *attempt) finish(err error) error {
	pool, cause := attempt.pool, context.Cause(attempt.ctx)
	attempt.cancel(nil)
	pool.mutex.Lock()
	_, wasOpen := attempt.replica.attempts[attempt]
	delete(attempt.replica.attempts, attempt)
	pool.mutex.Unlock()
	if err == nil {
		return nil
	}
	if err = cmp.Or(cause, err); errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if wasOpen && attempt.parent.Err() == nil && !errors.Is(err, errConnectionLimit) {
		pool.recordFailure(attempt.replica, err)
		if attempt.isStream.Load() {
			pool.counters.streamBreaks.Add(1)
		}
	}
	return fmt.Errorf("call %s: %w", attempt.replica.url, err)
}

// computeRetryState returns the state for the attempt after this one, which has ended with err or a refusal.
func (attempt *attempt) computeRetryState(outgoing *http.Request, err error) retryState {
	attempt.pool.mutex.Lock()
	defer attempt.pool.mutex.Unlock()
	next := attempt.retryState
	if err != nil && attempt.sendCount > 0 || attempt.isAccepted.Load() { // A load balancer may drop the 102.
		next.deadline = attempt.computeDeadlineLocked()
	}
	if errors.Is(err, errReplicaSilent) && outgoing.ContentLength > initialWindowBytes && !attempt.isAccepted.Load() {
		next.timedOutUploadCount++
	}
	return next
}

// computeDeadlineLocked restarts the retry timeout at the replica's last data, if the replica was alive during a long
// wait for the result.
func (attempt *attempt) computeDeadlineLocked() time.Time {
	timeout, lastDataTime := attempt.pool.options.RetryTimeout, attempt.replica.lastDataTime
	if lastDataTime.Sub(attempt.startTime) > timeout/progressDivisor {
		return lastDataTime.Add(timeout)
	}
	return attempt.deadline
}

// checkSilenceLocked fails an attempt whose own connection is lost. The monitor calls it on each tick.
func (attempt *attempt) checkSilenceLocked(tickInterval time.Duration) {
	readCount := attempt.readCount.Load()
	isWaitingForResult := readCount == 1 && attempt.isAccepted.Load()
	if readCount != attempt.observedReadCount || readCount%2 == 0 || isWaitingForResult {
		attempt.observedReadCount, attempt.silentTickCount = readCount, 0
		return
	}
	pool, timeout := attempt.pool, responseTimeout
	if attempt.isStream.Load() {
		interval := cmp.Or(pool.directory.KeepAliveInterval, unknownKeepAliveInterval)
		timeout = max(missedPingCount*interval, interval+2*pool.options.FailureTimeout)
	}
	if attempt.silentTickCount++; time.Duration(attempt.silentTickCount)*tickInterval >= timeout {
		attempt.cancel(errConnectionSilent)
	}
}
