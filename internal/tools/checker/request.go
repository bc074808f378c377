package checker

import (
	"fmt"
	"slices"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
)

// observedRequest joins what the clients and the servers observed of one request.
type observedRequest struct {
	*history.Request
	header  *history.Header
	options *Options
	// acceptance is the exchange that first returned an ID, or nil.
	acceptance *history.Exchange
	// attempts is in arrival order.
	attempts []attempt
}

func formatDuration(nanoseconds int64) string {
	return time.Duration(nanoseconds).Round(time.Millisecond).String()
}

func (request *observedRequest) describeIdentity() string {
	return fmt.Sprintf("request %d (at %s, id=%q, nonce=%d)", request.Index, formatDuration(request.ScheduledTime), request.acceptance.GetRequestId(), request.Nonce)
}

// iterateStartedAttempts yields each attempt that acquired a slot, together with the previous such attempt or nil.
func (request *observedRequest) iterateStartedAttempts(yield func(previous, current *attempt) bool) {
	var previous *attempt
	for index := range request.attempts {
		if current := &request.attempts[index]; current.started {
			if !yield(previous, current) {
				return
			}
			previous = current
		}
	}
}

// addServerEvidence completes a client's sample with what only the servers' logs show.
func (request *observedRequest) addServerEvidence(sample *report.Sample) {
	sample.InputTokenCount, sample.CachedTokenCount = 0, 0
	if len(request.attempts) > 1 {
		sample.HeadGaps, sample.LaterGaps = nil, nil
	}
	for previous, current := range request.iterateStartedAttempts {
		sample.InputTokenCount += int(current.inputTokenCount)
		sample.CachedTokenCount += int(current.cachedTokenCount)
		uncachedCount := max(1, current.inputTokenCount-current.cachedTokenCount)
		repeatedCount := uncachedCount
		if previous == nil {
			repeatedCount = min(uncachedCount, max(0, request.ReusableTokenCount-current.cachedTokenCount))
			sample.ServerLateness = current.lateness
		} else if previous.disconnected {
			sample.PreemptionCount++
		}
		sample.RepeatedPrefill += current.prefillCost * time.Duration(repeatedCount) / time.Duration(uncachedCount)
	}
}

// countTokensDeliveredBy returns a lower bound on the tokens that some client had received at the given time.
func (request *observedRequest) countTokensDeliveredBy(deliveryTime int64) int32 {
	var tokenCount int32
	for _, client := range request.Clients {
		if client.TokenCount > 0 && client.FirstTokenTime <= deliveryTime {
			tokenCount = 1
		}
	}
	for exchange := range request.IterateExchanges {
		if exchange.EndTime <= deliveryTime {
			tokenCount = max(tokenCount, exchange.TokenCount)
		}
	}
	return tokenCount
}

// findTerminalClient returns the first client that received the terminal result, or nil.
func (request *observedRequest) findTerminalClient() *history.Client {
	if index := slices.IndexFunc(request.Clients, (*history.Client).IsTerminal); index >= 0 {
		return request.Clients[index]
	}
	return nil
}
