package checker

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/tools/history"
)

// PromiseCount is the number of promises.
const PromiseCount = 5

// promises holds each promise's check, which returns a request's first violation of it.
var promises = [PromiseCount]struct {
	summary string
	check   func(*observedRequest) error
}{
	{"an accepted request is stored and ends in exactly one result", func(request *observedRequest) error {
		return cmp.Or(request.checkStored(), request.checkSingleResult())
	}},
	{"tokens arrive in order, with no gap or duplicate", func(request *observedRequest) error {
		return cmp.Or(request.checkStreams(), request.checkSingleText())
	}},
	{"a retry never starts a second generation", func(request *observedRequest) error {
		return cmp.Or(request.checkSingleID(), request.checkSteps(), request.checkAttemptPairs(),
			request.checkAttemptsKeepDeliveredTokens())
	}},
	{"overload is refused up front, never accepted and dropped", func(request *observedRequest) error {
		return cmp.Or(request.checkRefusals(), request.checkNotDropped())
	}},
	{"an accepted request starts within max_wait", (*observedRequest).checkWait},
}

func (request *observedRequest) checkStored() error {
	if request.acceptance == nil {
		for exchange := range request.IterateExchanges {
			if exchange.HttpStatus == http.StatusOK && !request.header.Plain {
				return errors.New("a stream has no X-Request-Id")
			}
		}
		return nil
	}
	for exchange := range request.IterateExchanges {
		if exchange.HttpStatus == http.StatusNotFound {
			return fmt.Errorf("replica %d answered 404 to a resumption", exchange.UrlIndex)
		}
	}
	if read := request.StatusRead; read.GetHttpStatus() == http.StatusNotFound {
		return fmt.Errorf("replica %d answered 404 to a status read", read.UrlIndex)
	}
	return nil
}

func (request *observedRequest) checkSingleResult() error {
	terminal := request.findTerminalClient()
	for index, client := range request.Clients {
		switch {
		case client.EventAfterEnd:
			return fmt.Errorf("client %d received an event after the terminal one", index)
		case client.IsTerminal() && (client.Ending != terminal.Ending || client.ErrorCode != terminal.ErrorCode):
			return fmt.Errorf("clients received different results: %q and %q", terminal.DescribeEnding(), client.DescribeEnding())
		case !client.IsTerminal() && client.Ending != history.Ending_INTERRUPTED && hasOpenedStream(client):
			return fmt.Errorf("client %d received no terminal result (%s; stored status %q)", index, client.DescribeEnding(), request.StatusRead.GetStatus())
		}
	}
	if read := request.StatusRead; terminal != nil && read.GetHttpStatus() == http.StatusOK {
		expectedStatus := "failed"
		if terminal.Ending == history.Ending_COMPLETED {
			expectedStatus = "completed"
		}
		if read.Status != expectedStatus || read.ErrorCode != terminal.ErrorCode {
			return fmt.Errorf("replica %d has status=%q and error code %q after the stream ended as %q", read.UrlIndex, read.Status, read.ErrorCode, terminal.DescribeEnding())
		}
	}
	return nil
}

func hasOpenedStream(client *history.Client) bool {
	for _, exchange := range client.Exchanges {
		if exchange.HttpStatus == http.StatusOK {
			return true
		}
	}
	return false
}

func (request *observedRequest) checkStreams() error {
	for index, client := range request.Clients {
		if client.StreamDefect != "" {
			return fmt.Errorf("client %d: %s", index, client.StreamDefect)
		}
	}
	for exchange := range request.IterateExchanges {
		if exchange.HttpStatus == http.StatusBadRequest && exchange.TokenCount > 0 {
			return fmt.Errorf("replica %d rejected a resumption after %d delivered tokens: %s", exchange.UrlIndex, exchange.TokenCount, exchange.Error)
		}
	}
	for _, attempt := range request.attempts {
		if attempt.hasInvalidPrefix {
			return fmt.Errorf("attempt %d continued from a corrupt prefix or without its reasoning", attempt.number)
		}
	}
	return nil
}

func (request *observedRequest) checkSingleText() error {
	terminal := request.findTerminalClient()
	if terminal == nil {
		return nil
	}
	for index, client := range request.Clients {
		if client.IsTerminal() && (client.TextDigest != terminal.TextDigest || client.OtherDigest != terminal.OtherDigest) {
			return fmt.Errorf("client %d received a different text (%d tokens) than another client (%d tokens)", index, client.TokenCount, terminal.TokenCount)
		}
	}
	if read := request.StatusRead; read.GetHttpStatus() == http.StatusOK && read.TextDigest != terminal.TextDigest {
		return fmt.Errorf("replica %d stores a different text than was streamed", read.UrlIndex)
	}
	return nil
}

func (request *observedRequest) checkSingleID() error {
	for exchange := range request.IterateExchanges {
		if exchange.RequestId != "" && exchange.RequestId != request.acceptance.RequestId {
			return fmt.Errorf("a retry returned a second ID, %q", exchange.RequestId)
		}
	}
	if len(request.attempts) == 0 {
		return nil
	}
	expectedHash := request.attempts[0].requestIDHash
	if request.acceptance != nil {
		expectedHash = xxhash.Sum64String(request.acceptance.RequestId)
	}
	for _, attempt := range request.attempts {
		if attempt.requestIDHash != expectedHash {
			return fmt.Errorf("server %s received the request under another ID", attempt.server.Value().name)
		}
	}
	return nil
}

// checkAttemptPairs relies on the committed text of one generation, which is each attempt's prefix, only growing.
func (request *observedRequest) checkAttemptPairs() error {
	for _, first := range request.attempts {
		for _, second := range request.attempts {
			if first.number < second.number && second.started && second.prefixTokenCount < first.prefixTokenCount {
				return fmt.Errorf("attempt %d has a shorter prefix (%d tokens) than attempt %d (%d tokens)",
					second.number, second.prefixTokenCount, first.number, first.prefixTokenCount)
			}
		}
	}
	return nil
}

// checkAttemptsKeepDeliveredTokens permits a restart from token 0 only while no client has a token.
// A fault can delay an attempt that was already sent, so Result.LateAttemptCount counts those of a run with faults.
func (request *observedRequest) checkAttemptsKeepDeliveredTokens() error {
	for _, attempt := range request.attempts {
		deliveredCount := request.countTokensDeliveredBy(attempt.arrivalTime - int64(request.options.Tolerance))
		isDelayedByFault := attempt.isLate && request.options.FaultsInjected
		if attempt.started && !isDelayedByFault && attempt.prefixTokenCount < deliveredCount {
			return fmt.Errorf("attempt %d generated again from token %d at %s, after at least %d tokens were delivered",
				attempt.number, attempt.prefixTokenCount, formatDuration(attempt.arrivalTime), deliveredCount)
		}
	}
	return nil
}

func (request *observedRequest) checkRefusals() error {
	for exchange := range request.IterateExchanges {
		switch {
		case exchange.HttpStatus != http.StatusTooManyRequests:
		case !exchange.HasRetryAfter:
			return errors.New("a 429 has no valid Retry-After")
		case request.acceptance != nil && exchange.SendTime > request.acceptance.ResponseTime:
			return fmt.Errorf("replica %d refused a retry of an accepted request", exchange.UrlIndex)
		}
	}
	if request.isAlwaysRefused() && len(request.attempts) > 0 {
		return fmt.Errorf("the request was refused but reached server %s", request.attempts[0].server.Value().name)
	}
	return nil
}

func (request *observedRequest) isAlwaysRefused() bool {
	for exchange := range request.IterateExchanges {
		if exchange.HttpStatus != http.StatusTooManyRequests {
			return false
		}
	}
	return request.Clients[0].Ending == history.Ending_REFUSED
}

// checkNotDropped permits the loss of a reply that has begun in a run with faults, and
// the errors for a lack of servers that an outage explains.
func (request *observedRequest) checkNotDropped() error {
	terminal := request.findTerminalClient()
	switch code := terminal.GetErrorCode(); {
	case terminal.GetEnding() != history.Ending_EXPLICIT_ERROR:
		return nil
	case !request.options.FaultsInjected:
		return fmt.Errorf("the request was accepted and ended in error %q without any fault", code)
	case code == "server_lost" && terminal.TokenCount > 0,
		request.isExplainedByOutage(code):
		return nil
	default:
		return fmt.Errorf("the request was accepted and ended in error %q, which no outage explains", code)
	}
}

// isExplainedByOutage judges the period that ends with the request's first terminal result.
func (request *observedRequest) isExplainedByOutage(errorCode string) bool {
	first, origin := request.findTerminalClient(), request.header.StartUnixNanos
	for _, client := range request.Clients {
		if client.IsTerminal() && client.EndTime < first.EndTime {
			first = client
		}
	}
	startTime := request.ScheduledTime
	if errorCode != "start_timeout" {
		startTime = max(startTime, request.findEarliestFailureTime(first)-int64(request.options.Tolerance))
	}
	return request.options.ExplainsError(errorCode, time.Unix(0, origin+startTime), time.Unix(0, origin+first.EndTime))
}

// findEarliestFailureTime returns a lower bound for the time of the failure whose error client has received.
// The server failure behind attempts_exhausted can precede its detection by a stall timeout, and a replay has no time.
func (request *observedRequest) findEarliestFailureTime(client *history.Client) int64 {
	failureTime := request.ScheduledTime
	for _, attempt := range request.attempts {
		if !attempt.isLate {
			failureTime = min(attempt.arrivalTime, client.EndTime)
		}
	}
	if client.ErrorCode == "attempts_exhausted" && len(request.attempts) > 0 || len(client.Exchanges) == 0 {
		return failureTime
	}
	lastExchange := client.Exchanges[len(client.Exchanges)-1]
	if !client.StoppedReading && client.EndTime-lastExchange.ResponseTime > int64(request.options.Tolerance) {
		return client.EndTime
	}
	return failureTime
}

// ExplainsError reports whether Outages permit errorCode, which a client received at endTime. For start_timeout,
// startTime is the request's arrival, and an outage must last until its deadline. For the other errors, it is a lower
// bound for the time of the failure, and an outage must last until then.
func (options *Options) ExplainsError(errorCode string, startTime, endTime time.Time) bool {
	switch errorCode {
	case "start_timeout":
		startTime = startTime.Add(min(cmp.Or(options.MaxWait, defaultMaxWait), endTime.Sub(startTime)))
	case "resume_timeout", "attempts_exhausted":
	default:
		return false
	}
	return slices.ContainsFunc(options.Outages, func(outage Interval) bool { return outage.Overlaps(startTime, endTime) })
}

func (request *observedRequest) checkWait() error {
	if wait, limit := request.measureWait(), request.options.MaxWait; wait > int64(limit+request.options.Tolerance) {
		return fmt.Errorf("the request waited %s without a start, expected at most %s", formatDuration(wait), limit)
	}
	return nil
}

// measureWait returns the time from the acceptance to the first slot or the terminal result, less any outage.
// It returns 0 if that time is unknown. A plain target accepts a request by not refusing it.
func (request *observedRequest) measureWait() int64 {
	acceptanceTime := request.acceptance.GetResponseTime()
	if exchanges := request.Clients[0].Exchanges; request.header.Plain && len(exchanges) > 0 {
		acceptanceTime = exchanges[len(exchanges)-1].SendTime
	} else if request.acceptance == nil {
		return 0
	}
	startTime := int64(math.MaxInt64)
	for _, attempt := range request.iterateStartedAttempts {
		startTime = min(startTime, attempt.getStartTime())
	}
	for _, client := range request.Clients {
		if endTime, ok := request.findEndOfWait(client); ok {
			startTime = min(startTime, endTime)
		}
	}
	if startTime == math.MaxInt64 {
		return 0
	}
	wait, origin := startTime-acceptanceTime, request.header.StartUnixNanos
	for _, outage := range request.options.Outages {
		wait -= max(0, min(startTime, outage.End.UnixNano()-origin)-max(acceptanceTime, outage.Start.UnixNano()-origin))
	}
	return max(0, wait)
}

// findEndOfWait returns the time until which the client saw the request wait. It returns false
// if the client learned of the start or the result from a replay, which does not say when that happened.
func (request *observedRequest) findEndOfWait(client *history.Client) (int64, bool) {
	observationTime, serverDuration := client.EndTime, int64(0)
	if client.TokenCount > 0 {
		observationTime, serverDuration = client.FirstTokenTime, request.IdleFirstTokenDuration
	}
	var lastExchange *history.Exchange
	for _, exchange := range client.Exchanges {
		if exchange.SendTime <= observationTime {
			lastExchange = exchange
		}
	}
	if lastExchange.GetHttpStatus() != http.StatusOK || client.StoppedReading {
		return 0, false
	}
	isLive := request.header.Plain || lastExchange == request.acceptance || observationTime-lastExchange.ResponseTime > int64(request.options.Tolerance)
	return observationTime - serverDuration, isLive
}
