package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/history"
)

const (
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 320 * time.Millisecond
)

// client follows one stream to its terminal result. After a failure it retries or resumes on another replica.
type client struct {
	runner  *runner
	request *plannedRequest
	record  *history.Client
	random  *rand.Rand
	stream  streamVerifier

	stopReadingDuration time.Duration
	// sendTime and targetIndex belong to the next exchange.
	sendTime     time.Time
	targetIndex  int
	requestID    string
	refusalCount int
	// firstFailureTime and retryDelay describe the current sequence of exchanges without progress.
	firstFailureTime time.Time
	retryDelay       time.Duration
}

func (client *client) run(ctx context.Context) {
	// Only the first exchange is prepared early. In an overload, retries that did so would hold thousands of unused sockets.
	for leadTime := preparationTime; timing.SleepUntil(ctx, client.sendTime.Add(-leadTime)); leadTime = 0 {
		if client.getTarget().hasFailedRecently() {
			client.switchTarget()
		}
		if !client.performExchange(ctx) {
			break
		}
	}
	if client.record.IsTerminal() {
		return
	}
	client.record.EndTime = client.runner.getTime()
	isOverdue := errors.Is(context.Cause(ctx), errDrainTimeout) && !client.runner.options.AbandonUndrained
	if client.record.Ending == history.Ending_UNFINISHED && ctx.Err() != nil && !isOverdue {
		client.record.Ending = history.Ending_INTERRUPTED
	}
}

func (client *client) getTarget() *target { return client.runner.targets[client.targetIndex] }

// switchTarget selects another target at random, if possible one that has not failed recently.
func (client *client) switchTarget() {
	previousIndex, targetCount := client.targetIndex, len(client.runner.targets)
	for _, distance := range client.random.Perm(targetCount - 1) {
		client.targetIndex = (previousIndex + 1 + distance) % targetCount
		if !client.getTarget().hasFailedRecently() {
			return
		}
	}
}

// prepareCall takes a descriptor from an idle connection if there is no other. Each target keeps as many connections as
// its own peak needed, so in an overload their sum far exceeds the calls that are in progress.
func (client *client) prepareCall(ctx context.Context) (call, error) {
	for request := client.buildRequest(); ; {
		prepared, err := client.getTarget().prepareCall(ctx, request)
		if !descriptor.IsExhaustionError(err) || !slices.ContainsFunc(client.runner.targets, (*target).closeIdleConnection) {
			return prepared, err
		}
	}
}

// performExchange sends one request and reads its response. It returns true if another exchange is due.
func (client *client) performExchange(ctx context.Context) bool {
	call, err := client.prepareCall(ctx)
	client.runner.waitForSendTime(ctx, client.sendTime)
	exchange := &history.Exchange{UrlIndex: int32(client.targetIndex), SendTime: client.runner.getTime()}
	client.record.Exchanges = append(client.record.Exchanges, exchange)
	defer func() { exchange.EndTime, exchange.TokenCount = client.runner.getTime(), client.record.TokenCount }()
	if err != nil {
		return client.handleFailure(exchange, err)
	}
	defer call.release()
	response, err := call.send(client.runner.options.SilenceTimeout)
	if err != nil {
		return client.handleFailure(exchange, err) && client.canRepeat()
	}
	exchange.ResponseTime, exchange.HttpStatus = client.runner.getTime(), int32(response.statusCode)
	if response.statusCode != http.StatusOK {
		return client.handleErrorResponse(exchange, response)
	}
	return client.handleStream(ctx, exchange, response)
}

// canRepeat reports whether a request that may have been accepted can be sent again without a second generation.
func (client *client) canRepeat() bool { return client.request.record.Keyed || client.requestID != "" }

// buildRequest resumes a keyed stream by its key or by its ID with equal probability, to exercise both.
func (client *client) buildRequest() httpRequest {
	header := http.Header{}
	if client.stream.lastEventID >= 0 {
		header.Set("Last-Event-ID", strconv.Itoa(client.stream.lastEventID))
	}
	keyed := client.request.record.Keyed
	if client.requestID != "" && (!keyed || client.random.IntN(2) == 0) {
		return httpRequest{method: http.MethodGet, path: requestsPath + url.PathEscape(client.requestID) + "/stream", header: header}
	}
	if keyed {
		header.Set("Idempotency-Key", fmt.Sprintf("bench-%016x", client.request.reply.Nonce))
	}
	if client.runner.options.SendPrediction {
		prediction := "short"
		if client.request.record.LooksLong {
			prediction = "long"
		}
		header.Set("X-Predicted-Length", prediction)
	}
	return httpRequest{method: http.MethodPost, path: chatCompletionsPath, header: header, body: client.request.body}
}

func (client *client) handleStream(ctx context.Context, exchange *history.Exchange, response *response) bool {
	if !client.runner.options.Plain {
		exchange.RequestId = response.header.Get("X-Request-Id")
		client.requestID = cmp.Or(client.requestID, exchange.RequestId)
	}
	if client.stopReadingDuration > 0 {
		timing.Sleep(ctx, client.stopReadingDuration)
		client.stopReadingDuration = 0
		response.body.restartSilenceTimeout()
	}
	previousEventID := client.stream.lastEventID
	err := client.stream.readEvents(response.body)
	if client.record.IsTerminal() {
		return false
	}
	// A stream that stayed open is progress even without events: the request may be queued or paused.
	if client.stream.lastEventID != previousEventID || client.runner.getTime()-exchange.ResponseTime > int64(time.Second) {
		client.resetRetries()
	}
	return client.handleFailure(exchange, err) && client.requestID != ""
}

func (client *client) handleErrorResponse(exchange *history.Exchange, response *response) bool {
	body, _ := response.readBody() // The status is a complete answer even if the body is cut off.
	retryAfterSeconds, err := strconv.ParseUint(response.header.Get("Retry-After"), 10, 31)
	exchange.HasRetryAfter = err == nil
	exchange.Error = cmp.Or(gjson.GetBytes(body, "error.message").String(), http.StatusText(response.statusCode))
	switch {
	case response.statusCode >= http.StatusInternalServerError || response.statusCode == http.StatusRequestTimeout:
		return client.handleFailure(exchange, errors.New(exchange.Error)) && client.canRepeat()
	case response.statusCode != http.StatusTooManyRequests:
		client.record.Ending = history.Ending_REJECTED
	case client.refusalCount < client.runner.options.RefusalRetryCount && exchange.HasRetryAfter:
		client.refusalCount++
		client.resetRetries()
		delay := time.Duration(retryAfterSeconds) * time.Second
		milliseconds, err := strconv.ParseUint(response.header.Get("Retry-After-Ms"), 10, 31)
		if err == nil && client.runner.options.ImitatesSDK {
			delay = time.Duration(milliseconds) * time.Millisecond
		}
		client.sendTime = time.Now().Add(delay)
		return true
	default:
		client.record.Ending = history.Ending_REFUSED
	}
	client.record.ErrorCode = gjson.GetBytes(body, "error.code").String()
	return false
}

// handleFailure records err and schedules the next exchange. It returns false once RetryTimeout has passed.
func (client *client) handleFailure(exchange *history.Exchange, err error) bool {
	exchange.Error = err.Error()
	if !errors.Is(err, errPlannedDisconnect) {
		client.getTarget().recordFailure()
	}
	return client.scheduleRetry()
}

// scheduleRetry moves to another target, at once the first time and then with jittered exponential backoff.
func (client *client) scheduleRetry() bool {
	now := time.Now()
	if client.firstFailureTime.IsZero() {
		client.firstFailureTime = now
	}
	client.switchTarget()
	client.sendTime = now.Add(time.Duration((0.5 + client.random.Float64()) * float64(client.retryDelay)))
	client.retryDelay = min(max(2*client.retryDelay, minRetryDelay), maxRetryDelay)
	return now.Sub(client.firstFailureTime) < client.runner.options.RetryTimeout
}

func (client *client) resetRetries() { client.firstFailureTime, client.retryDelay = time.Time{}, 0 }
