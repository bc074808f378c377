package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// maxForwardedResultBytes fits one message between replicas, and 2,048 vectors of 4,096 dimensions in Base64.
	maxForwardedResultBytes = 48 << 20
	// defaultForwardingTimeout allows for a large batch on a slow server, which sends nothing before its result.
	defaultForwardingTimeout = 2 * time.Minute
	suspicionCheckInterval   = 250 * time.Millisecond
)

var (
	// ErrNoMemory is the Outcome.Err of a result that its budget cannot hold.
	ErrNoMemory = errors.New("no memory for the result")

	// inputErrorPattern matches the messages with which llama.cpp answers 500 to an invalid input. Repeating such a call
	// would count against every server.
	inputErrorPattern = regexp.MustCompile(`^(input (\(\d+ tokens\) )?is too large to process|"prompt" (elements )?must )`)

	errResultTooLarge = errors.New("the result is too large")
	errServerDown     = errors.New("the server's cell has found it down")
)

// ForwardedResponse is a server's successful response to an embedding or rerank request.
type ForwardedResponse struct {
	Body []byte
	// Model is the name in Body, or "".
	Model string
	usage gjson.Result
}

// parseBody reads the fields in one pass, because each may follow megabytes of vectors.
func (response *ForwardedResponse) parseBody() error {
	isValid := gjson.ValidBytes(response.Body)
	if isValid {
		for key, value := range openai.ParseBody(response.Body).ForEach {
			switch key.Str {
			case "model":
				response.Model = probe.ReadName(value)
			case "usage":
				response.usage = value
			case "error":
				isValid = !value.IsObject()
			}
		}
	}
	if !isValid {
		return fmt.Errorf("the response of %d bytes is no result", len(response.Body))
	}
	return nil
}

// GetForwardingTimeout returns the time after which Forward gives up a server.
func (pool *Pool) GetForwardingTimeout() time.Duration {
	return cmp.Or(pool.options.FirstTokenTimeout, defaultForwardingTimeout)
}

// Forward sends the body of an embedding or rerank request unchanged, and returns a successful response or nil. It adds
// the response's size to memory, and gives up as soon as isServerSuspected returns true.
func (pool *Pool) Forward(
	parent context.Context, attempt Attempt, memory *overload.Reservation, isServerSuspected func() bool,
) (*ForwardedResponse, Outcome) {
	ctx, cancel := context.WithTimeout(httpstream.RequireFingerprint(parent, attempt.Profile.Fingerprint), pool.GetForwardingTimeout())
	defer cancel()
	defer time.AfterFunc(suspicionCheckInterval, func() {
		timing.RunPeriodically(ctx, suspicionCheckInterval, func() {
			if isServerSuspected() {
				cancel()
			}
		})
	}).Stop()
	attempt.requestCount = new(int)
	body, err := pool.fetchResult(ctx, &attempt, memory)
	response := &ForwardedResponse{Body: body}
	if err == nil {
		err = response.parseBody()
	}
	switch {
	case err == nil:
		return response, newFinishedOutcome(&request.Result{Usage: readForwardedUsage(response.usage, attempt.Spec)})
	case errors.Is(err, ErrNoMemory):
		return nil, Outcome{Reason: request.StopReason_PREEMPTED, Err: err}
	case errors.Is(err, errResultTooLarge):
		return nil, newGatewayErrorOutcome("output_too_large", "The result exceeds %d MiB. "+
			"Send fewer inputs at once, or ask for 'encoding_format': 'base64'.", maxForwardedResultBytes>>20)
	case errors.Is(ctx.Err(), context.Canceled):
		err = errServerDown
	}
	return nil, attributeFailure(parent, attempt.Server, pool.classifyError(&attempt, err, false))
}

func (pool *Pool) fetchResult(ctx context.Context, attempt *Attempt, memory *overload.Reservation) (body []byte, err error) {
	response, err := pool.client.Send(ctx, attempt.Server, pool.buildHTTPRequest(*attempt, attempt.Spec.Body))
	if err != nil {
		return nil, err
	}
	defer response.Close()
	if response.Status != http.StatusOK {
		rejection := openai.ParseError(response.Status, response.ReadBody())
		if rejection.Status == http.StatusInternalServerError && inputErrorPattern.MatchString(rejection.Message) {
			rejection.Status, rejection.Type = http.StatusBadRequest, openai.TypeInvalidRequest
		}
		return nil, rejection
	}
	err = response.ConsumeBody(func(fragment []byte) error {
		size := len(body) + len(fragment)
		if size > maxForwardedResultBytes {
			return errResultTooLarge
		}
		if size > cap(body) {
			capacity := min(max(size, 2*cap(body)), maxForwardedResultBytes)
			if !memory.TryResize(int64(len(attempt.Spec.Body) + capacity)) {
				return ErrNoMemory
			}
			body = append(make([]byte, 0, capacity), body...)
		}
		body = append(body, fragment...)
		return nil
	})
	return body, err
}

// readForwardedUsage takes total_tokens too, because a rerank result may have no other count.
func readForwardedUsage(usage gjson.Result, spec *request.Spec) *request.Usage {
	count := cmp.Or(usage.Get("prompt_tokens").Int(), usage.Get("total_tokens").Int())
	if count <= 0 || count > maxTokenCount {
		return &request.Usage{PromptTokenCount: spec.PromptTokenCount, IsInputEstimated: true}
	}
	return &request.Usage{PromptTokenCount: uint32(count)}
}

// checkForwarding is the generation check of a pool with Options.ForwardedEndpoint.
func (pool *Pool) checkForwarding(ctx context.Context, server string, timeout time.Duration) error {
	endpoint, input := pool.options.ForwardedEndpoint, `"input":"Hi"`
	if endpoint == request.Endpoint_RERANK {
		input = `"query":"Hi","documents":["Hi"]`
	}
	body := fmt.Appendf(nil, `{"model":%s,%s}`, jsonwrite.Quote(pool.options.Model), input)
	_, err := pool.fetchBody(ctx, server, pool.buildHTTPRequest(Attempt{Spec: &request.Spec{Endpoint: endpoint}}, body), timeout)
	return err
}
