package checker

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/tools/history"
)

// A shard leader dispatches a request while its acceptance commits. If the leader fails first, a server has
// seen an abandoned attempt: the first attempt of a request that was never accepted. A retry by the client
// then has another request ID, and a retry by the receiving replica has the same ID and attempt number.

// separateAbandonedAttempts moves the attempts that a leader failure can explain from attempts to abandoned.
func (request *observedRequest) separateAbandonedAttempts() {
	if !request.options.FaultsInjected || request.header.Plain || len(request.attempts) == 0 {
		return
	}
	acceptedHash, isRefused := request.findAcceptedIDHash(), request.isAlwaysRefused()
	isRetried := request.Keyed && (len(request.Clients) > 1 || len(request.Clients[0].Exchanges) > 1)
	acceptedFirstID, hasAcceptedFirst := request.findAcceptedFirstAttempt(acceptedHash)
	request.attempts = slices.DeleteFunc(request.attempts, func(candidate attempt) bool {
		// A second first attempt that arrives late counts even if it is closed before its first token.
		isLate := hasAcceptedFirst && candidate.started && request.countTokensDeliveredBy(candidate.arrivalTime) > 0
		isAbandoned := candidate.isFirst() && (isRefused || candidate.requestIDHash != acceptedHash && isRetried ||
			candidate.requestIDHash == acceptedHash && (candidate.outputTokenCount > 0 || isLate) && candidate.id != acceptedFirstID)
		if isAbandoned {
			request.abandoned = append(request.abandoned, candidate)
		}
		return isAbandoned
	})
}

func (attempt *attempt) isFirst() bool { return attempt.number <= 1 && attempt.prefixTokenCount == 0 }

// findAcceptedIDHash returns the ID that a client received, or else the ID whose generation went furthest. There must be an attempt.
func (request *observedRequest) findAcceptedIDHash() uint64 {
	if request.acceptance != nil {
		return xxhash.Sum64String(request.acceptance.RequestId)
	}
	furthest := &request.attempts[0]
	for index := range request.attempts {
		if current := &request.attempts[index]; current.number >= furthest.number {
			furthest = current
		}
	}
	return furthest.requestIDHash
}

// findAcceptedFirstAttempt selects among the first attempts that generated tokens under the accepted ID: the
// one whose text was delivered, or else the last one that arrived before any token was delivered.
func (request *observedRequest) findAcceptedFirstAttempt(acceptedHash uint64) (attemptID uint64, isFound bool) {
	for _, candidate := range request.attempts {
		if !candidate.isFirst() || candidate.requestIDHash != acceptedHash || candidate.outputTokenCount == 0 {
			continue
		}
		if request.hasDeliveredTextOf(candidate) {
			return candidate.id, true
		}
		if !isFound || request.countTokensDeliveredBy(candidate.arrivalTime) == 0 {
			attemptID, isFound = candidate.id, true
		}
	}
	return attemptID, isFound
}

// hasDeliveredTextOf reports whether a client completed with exactly the answer that source ended with.
func (request *observedRequest) hasDeliveredTextOf(source attempt) bool {
	return slices.ContainsFunc(request.Clients, func(client *history.Client) bool {
		return client.Ending == history.Ending_COMPLETED && client.AnswerChecksum != 0 && client.AnswerChecksum == source.checksum
	})
}

// checkAbandonedAttempts permits one abandoned attempt, and more only within an outage, where leaders fail repeatedly.
// Like any attempt of a deposed leader, it may arrive late and overlap the accepted generation, but its tokens are fenced.
func (request *observedRequest) checkAbandonedAttempts() error {
	if len(request.abandoned) == 0 {
		return nil
	}
	if count := len(slices.DeleteFunc(slices.Clone(request.abandoned), request.arrivedInOutage)); count > 1 {
		return fmt.Errorf("%d first attempts were abandoned outside an outage, expected at most 1", count)
	}
	hasTokens := slices.ContainsFunc(request.Clients, func(client *history.Client) bool { return client.TokenCount > 0 })
	hasOwnStart := slices.ContainsFunc(request.attempts, func(own attempt) bool { return own.started && own.prefixTokenCount == 0 })
	isTextAbandoned := slices.ContainsFunc(request.abandoned, request.hasDeliveredTextOf) &&
		!slices.ContainsFunc(request.attempts, request.hasDeliveredTextOf)
	if hasTokens && !hasOwnStart || isTextAbandoned {
		return errors.New("a client received tokens of an attempt that was never accepted")
	}
	return nil
}

func (request *observedRequest) arrivedInOutage(abandoned attempt) bool {
	arrivalTime := time.Unix(0, request.header.StartUnixNanos+abandoned.arrivalTime)
	return slices.ContainsFunc(request.options.Outages, func(outage Interval) bool {
		return !arrivalTime.Before(outage.Start) && !arrivalTime.After(outage.End)
	})
}
