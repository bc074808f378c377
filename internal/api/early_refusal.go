package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"lengthwise/internal/base/multiplex"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/telemetry"
)

// maxScreenedBytes bounds the body, and the headers, that a connection holds outside the budget for bodies.
const maxScreenedBytes = 16 << 10

// screenedRoute is a route that creates requests.
type screenedRoute struct {
	pattern, path string
	// body is that of a refusal.
	body []byte
	// requestLine lacks its last "\n".
	requestLine string
	// responseEnd is the constant part of a refusal, from the end of the last variable header.
	responseEnd string
}

var (
	earlyRefusal      = newSaturationRefusal()
	earlyRefusalError = newRefusalError(earlyRefusal)

	screenedRoutes = []screenedRoute{
		newScreenedRoute("POST /v1/chat/completions", completionProtocol{}),
		newScreenedRoute("POST /v1/completions", completionProtocol{}),
		newScreenedRoute("POST /v1/responses", responsesProtocol{}),
		newScreenedRoute("POST /v1/messages", messagesProtocol{}),
	}
)

func newScreenedRoute(pattern string, protocol Protocol) screenedRoute {
	body := string(protocol.EncodeError(earlyRefusalError)) + "\n"
	return screenedRoute{
		pattern: pattern, path: strings.TrimPrefix(pattern, "POST "), body: []byte(body),
		requestLine: pattern + " HTTP/1.1\r",
		responseEnd: "\r\nCache-Control: no-store\r\nContent-Type: application/json\r\nContent-Length: " +
			strconv.Itoa(len(body)) + "\r\n\r\n" + body,
	}
}

// screenRequests follows the first data of a request on a saturated replica. It answers the submissions that the gate
// refuses, at less than half of net/http's cost, until it has left another request in conn.held. Clients that retry
// cause six refusals for each accepted request. See journal/overload.md.
func (conn *intakeConn) screenRequests(firstData []byte) error {
	server := conn.server
	conn.held = append(make([]byte, 0, max(len(firstData), 2048)), firstData...)
	deadline := readDeadline{conn: conn}
	for {
		head, isWhole := conn.readSubmission(&deadline)
		isWhole = isWhole && !conn.exceedsLimit // Such a connection must close after its answer.
		server.options.Gate.WaitForIntake(classifyRequest(conn.held, head, isWhole))
		if !isWhole || !server.refuseEarly(&head) {
			deadline.setTimeout(server.options.Limits.HeaderTimeout, time.Now())
			return nil
		}
		now := time.Now()
		err := conn.writeRefusal(head.route, server.scheduleRetry(head.idempotencyKey, conn.held[head.size:]), now)
		conn.held = conn.held[:0]
		conn.hasPartialHeaders.Store(false)
		if err == nil {
			deadline.setTimeout(server.options.Limits.IdleTimeout, now)
			err = conn.readMore()
		}
		if err != nil {
			_ = conn.Close() // net/http may ignore one error while it looks for the preface of HTTP/2.
			return err
		}
		conn.hasPartialHeaders.Store(true)
	}
}

// screenStream is screenRequests for HTTP/2, where a refusal in the handler costs twice as much.
func (server *Server) screenStream(stream *multiplex.Stream, fields []hpack.HeaderField) bool {
	gate, limits := server.options.Gate, &server.options.Limits
	if !gate.IsSaturated() {
		return false
	}
	head, isOrdinary := scanFields(fields, limits.MaxHeaderBytes/2)
	switch {
	case isOrdinary:
		gate.WaitForIntake(overload.Screened)
	case head.route != nil && !head.isResumption:
		gate.WaitForIntake(overload.Unscreened)
	default:
		gate.WaitForIntake(overload.Urgent)
	}
	if !isOrdinary || int64(head.bodySize) > limits.MaxBodyBytes || !server.refuseEarly(&head) {
		return false
	}
	var body []byte
	if head.idempotencyKey == "" {
		body = make([]byte, head.bodySize)
		_ = stream.SetReadDeadline(time.Now().Add(limits.BodyTimeout))
		_, _ = io.ReadFull(stream.GetBody(), body) // A part of the body is refused as well.
	}
	seconds, milliseconds := roundRetryAfter(server.scheduleRetry(head.idempotencyKey, body))
	_ = stream.SetWriteDeadline(time.Now().Add(limits.WriteTimeout))
	stream.Respond(earlyRefusalError.Status, []hpack.HeaderField{
		{Name: "retry-after", Value: strconv.FormatInt(seconds, 10)},
		// As a sensitive field it does not displace the others from the header table.
		{Name: "retry-after-ms", Value: strconv.FormatInt(milliseconds, 10), Sensitive: true},
		{Name: "cache-control", Value: "no-store"}, {Name: "content-type", Value: "application/json"},
	}, head.route.body)
	return true
}

// readDeadline skips a change of less than 1% of the timeout, because one costs about a tenth of a refusal.
type readDeadline struct {
	conn *intakeConn
	time time.Time
}

func (deadline *readDeadline) setTimeout(timeout time.Duration, now time.Time) {
	if next := now.Add(timeout); next.Sub(deadline.time).Abs() > timeout/100 {
		deadline.time = next
		_ = deadline.conn.SetReadDeadline(next) // The next read reports a closed connection.
	}
}

// readSubmission reports whether conn.held is exactly one ordinary submission. net/http meets a read error again.
func (conn *intakeConn) readSubmission(deadline *readDeadline) (head requestHead, isWhole bool) {
	limits := &conn.server.options.Limits
	maxHeadSize, state := min(maxScreenedBytes, limits.MaxHeaderBytes/2), headPartial
	for readCount := 0; ; readCount++ {
		if state == headPartial {
			head, state = scanHead(conn.held)
		}
		isComplete := state == headOrdinary && len(conn.held) >= head.size+head.bodySize
		switch {
		case state == headOther, state == headPartial && len(conn.held) > maxHeadSize:
			return head, false
		case head.size > maxHeadSize, int64(head.bodySize) > limits.MaxBodyBytes:
			return head, false
		case isComplete:
			return head, len(conn.held) == head.size+head.bodySize
		case readCount == 0:
			deadline.setTimeout(min(limits.HeaderTimeout, limits.BodyTimeout), time.Now())
		}
		if conn.readMore() != nil {
			return head, false
		}
	}
}

func (conn *intakeConn) readMore() error {
	held := slices.Grow(conn.held, 1024)
	byteCount, err := conn.Conn.Read(held[len(held):cap(held)])
	conn.held = held[:len(held)+byteCount]
	return err
}

func classifyRequest(data []byte, head requestHead, isWhole bool) overload.Class {
	requestLine, _, _ := bytes.Cut(data, []byte("\r"))
	switch {
	case isWhole:
		return overload.Screened
	case head.isResumption, bytes.HasPrefix(data, []byte("GET ")), bytes.HasPrefix(data, []byte("DELETE ")),
		bytes.HasSuffix(requestLine, []byte("/cancel HTTP/1.1")):
		return overload.Urgent
	default:
		return overload.Unscreened
	}
}

// refuseEarly reports whether the handler would answer the submission with the gate's 429, and then records that.
func (server *Server) refuseEarly(head *requestHead) bool {
	if server.isDraining.Load() || !server.options.Gate.RefuseEarly() {
		return false
	}
	startTime, caller, isKnown := time.Now(), AnonymousCaller, !head.isFromExposedProxy
	if credentials := *server.authenticator.Load(); len(credentials) > 0 {
		caller, isKnown = credentials.findFirstCaller(listPresentedKeys(head.authorization, head.apiKey))
	}
	getAnnouncement := server.options.GetAnnouncement
	if !isKnown || head.clusterID != "" && (getAnnouncement == nil || getAnnouncement().ClusterID != head.clusterID) {
		return false
	}
	if head.idempotencyKey != "" {
		if isUnused, _ := server.options.Backend.IsKeyUnused(server.ctx, caller, head.idempotencyKey); !isUnused {
			return false // The handler repeats the lookup, and reports its error.
		}
	}
	if observe := server.options.Observer; observe != nil {
		observe(telemetry.Observation{
			Route: head.route.pattern, Caller: caller, Model: server.getSoleModel(),
			Status: earlyRefusalError.Status, ErrorCode: earlyRefusalError.Code, RefusalCause: earlyRefusal.Cause,
			StartTime: startTime, Duration: time.Since(startTime),
		})
	}
	return true
}

// writeRefusal overwrites conn.held. It sets a deadline only if the client does not read.
func (conn *intakeConn) writeRefusal(route *screenedRoute, retryAfter time.Duration, now time.Time) error {
	seconds, milliseconds := roundRetryAfter(retryAfter)
	response := conn.held[:0]
	response = append(response, "HTTP/1.1 429 Too Many Requests\r\nRetry-After: "...)
	response = append(strconv.AppendInt(response, seconds, 10), "\r\nRetry-After-Ms: "...)
	response = append(strconv.AppendInt(response, milliseconds, 10), "\r\nDate: "...)
	response = append(now.UTC().AppendFormat(response, http.TimeFormat), route.responseEnd...)
	socket := conn.socket
	socket.StartDeferring()
	if _, err := conn.Write(response); err != nil {
		return err
	}
	if socket.HasBacklog() {
		_ = socket.SetWriteDeadline(now.Add(conn.server.options.Limits.WriteTimeout))
		defer func() { _ = socket.SetWriteDeadline(time.Time{}) }()
	}
	return socket.StopDeferring()
}
