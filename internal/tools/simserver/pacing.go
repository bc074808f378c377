package simserver

import "time"

// earlyTokenCount is the length of a reply up to which Options.TokensPerWrite applies.
const earlyTokenCount = 256

// generateTokens paces and streams every token. It leaves the last chunk unsent.
//
// A wake-up and a write cost far more than a token, so the tokens between two writes are generated ahead of their time.
// No token is sent before it is due.
func (a *attempt) generateTokens(startTime time.Time) Outcome {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	allocation := a.server.kvCache.addAllocation()
	defer a.server.kvCache.removeAllocation(allocation)
	for stepCount, writeStepCount := 0, 0; ; stepCount++ {
		isWriteDue := stepCount == writeStepCount
		if isWriteDue {
			writeStepCount += a.countTokensOfNextWrite(stepCount)
		}
		if !a.reserveMemory(allocation) || !a.advanceDueTime(stepCount) || isWriteDue && !a.waitUntilDue(timer) {
			return OutcomeDisconnected
		}
		if outcome := a.applyFaults(startTime, stepCount); outcome != "" {
			return outcome
		}
		if stepCount == 0 {
			a.recordFirstToken()
		}
		if finished := a.advanceChoices(); finished {
			if !isWriteDue && !a.waitUntilDue(timer) {
				return OutcomeDisconnected
			}
			return OutcomeFinished
		}
		if a.job.stream && stepCount%a.job.tokensPerChunk == 0 && !a.choices[0].isSilent() {
			a.encoder.appendChunks(a.choices)
		}
		if isWriteDue && !a.flushChunks() {
			return OutcomeDisconnected
		}
	}
}

func (a *attempt) countTokensOfNextWrite(stepCount int) int {
	if a.record.PrefixTokenCount+stepCount >= earlyTokenCount {
		return a.server.options.LateTokensPerWrite
	}
	return a.server.options.TokensPerWrite
}

// advanceDueTime sets dueTime for the token after the first stepCount. On a caching server that time is known only once
// the token's step has ended, so it blocks until then, and returns false after a disconnect.
func (a *attempt) advanceDueTime(stepCount int) (isConnected bool) {
	if a.sequence == nil {
		a.dueTime = a.dueTime.Add(a.server.computeTokenInterval())
		return true
	}
	a.dueTime, isConnected = a.server.stepper.waitForToken(a.ctx, a.sequence, stepCount)
	if isConnected && stepCount == 0 {
		a.recordBatchPrefill()
	}
	return isConnected
}

// waitUntilDue returns false after a disconnect.
func (a *attempt) waitUntilDue(timer *time.Timer) bool {
	if a.sequence != nil {
		return true
	}
	timer.Reset(time.Until(a.dueTime))
	select {
	case <-timer.C:
		return true
	case <-a.ctx.Done():
		return false
	}
}

func (a *attempt) recordFirstToken() {
	a.record.FirstTokenTime = time.Now().UnixNano()
	a.record.FirstTokenLateness = max(0, time.Since(a.dueTime))
	a.server.slots.recordLateness(a.record.FirstTokenLateness)
}

// flushChunks sends the encoded chunks of a stream. It returns false after a disconnect.
func (a *attempt) flushChunks() bool {
	if !a.job.stream || len(a.encoder.buffer) == 0 || a.choices[0].isSilent() {
		return true
	}
	a.writeBuffer()
	return a.controller.Flush() == nil
}
