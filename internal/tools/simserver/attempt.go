package simserver

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"lengthwise/internal/base/timing"
)

// attempt serves one generation request on its handler's goroutine.
type attempt struct {
	server     *Server
	job        *job
	ctx        context.Context
	writer     http.ResponseWriter
	controller *http.ResponseController
	record     AttemptRecord
	encoder    encoder
	choices    []choice
	// generatedText is choice 0's output. It is kept only for the prefix cache.
	generatedText strings.Builder
	// dueTime is when the next token is due. It advances from its own previous value, so pacing does not drift.
	dueTime time.Time
	cutMode CutMode
	// sequence is nil on a plain server.
	sequence *Sequence
}

func newAttempt(s *Server, j *job, writer http.ResponseWriter, request *http.Request, arrivalTime time.Time) *attempt {
	record := AttemptRecord{
		Server: s.options.Name, InstanceID: s.instanceID,
		AttemptID: rand.Uint64(), RequestID: request.Header.Get("X-Request-Id"),
		Nonce: j.reply.Nonce, ReplyTokenCount: j.reply.TokenCount, PromptTokenCount: j.promptTokenCount,
		ArrivalTime: arrivalTime.UnixNano(),
	}
	record.AttemptNumber, _ = strconv.Atoi(request.Header.Get("X-Lengthwise-Attempt"))
	record.Step, _ = strconv.Atoi(request.Header.Get("X-Lengthwise-Step"))
	if address, found := request.Context().Value(http.LocalAddrContextKey).(net.Addr); found && record.Server == "" {
		record.Server = address.String()
	}
	return &attempt{
		server: s, job: j, ctx: request.Context(), writer: writer, controller: http.NewResponseController(writer),
		record: record, encoder: newEncoder(j, s.options.Quirks.Engine, record.AttemptID, s.modelJSON),
	}
}

func (a *attempt) serveRequest() {
	var err error
	if a.choices, err = newChoices(a.job, &a.server.options.Quirks); err != nil {
		a.rejectRequest(OutcomeInvalidPrefix, http.StatusBadRequest, "continue final message: "+err.Error())
		return
	}
	first := &a.choices[0]
	a.record.PrefixTokenCount, a.record.PrefixChecksum = first.getReplyTokenCount(), first.answer.GetChecksum()
	a.record.LostReasoning = a.job.isReplyExplicit && !first.isReasoning && first.reasoning.GetRemainingCount() > 0
	if !a.acquireSlot() {
		return
	}
	outcome := a.generateTokens(a.startPrefill())
	a.record.OutputTokenCount, a.record.Checksum = first.tokenCount, first.answer.GetChecksum()
	if a.sequence != nil {
		a.server.stepper.removeSequence(a.sequence, a.job.input, a.generatedText.String())
		a.recordBatchPrefill()
	} else if a.server.options.PrefixCacheTokenCount > 0 {
		a.server.stepper.insertText(a.job.input, a.generatedText.String())
	}
	// The slot is free and the record is written before the client can see the end.
	a.releaseSlot(outcome)
	switch {
	case outcome == OutcomeFault:
		a.cutResponse()
	case outcome == OutcomeFinished && a.job.stream:
		a.finishStream()
	case outcome == OutcomeFinished:
		a.encoder.appendResponse(a.choices)
		writeJSON(a.writer, http.StatusOK, a.encoder.buffer)
	}
}

func (a *attempt) rejectRequest(outcome Outcome, status int, message string) {
	a.logEnd(outcome)
	if outcome == OutcomeRefused && a.job.stream && a.server.options.Quirks.RefuseInStream {
		a.sendStreamHeaders()
		a.encoder.appendErrorFrame(status, message)
		a.writeBuffer()
		return
	}
	a.server.writeError(a.writer, status, message)
}

// acquireSlot returns false if the attempt ended without a slot.
func (a *attempt) acquireSlot() bool {
	options := &a.server.options
	request := a.server.slots.requestSlot(!options.RefuseWhenFull)
	a.record.Full, a.record.AwaitedRelease = request.full, request.awaitedRelease
	if !request.full && !request.awaitedRelease {
		return true
	}
	if options.RefuseWhenFull {
		a.rejectRequest(OutcomeRefused, options.Quirks.RefusalStatus, "all "+strconv.Itoa(options.SlotCount)+" slots are busy")
		return false
	}
	if options.Quirks.EarlyHeaders {
		a.sendStreamHeaders()
	}
	select {
	case <-request.granted:
	case <-a.ctx.Done():
		if a.server.slots.cancelRequest(request) {
			a.logEnd(OutcomeDisconnected)
			return false
		}
	}
	return true
}

// startPrefill logs the start, sets dueTime to the end of the prefill, and returns the start time.
func (a *attempt) startPrefill() time.Time {
	startTime, record := time.Now(), &a.record
	inputTokenCount := record.PromptTokenCount + record.PrefixTokenCount
	if a.server.options.ContextLength > 0 { // The reported size must be the one to which that limit applies.
		inputTokenCount = CountPromptTokens(len(a.job.input))
	}
	if options := &a.server.options; options.Cost.IsCaching() {
		a.sequence = a.server.stepper.addSequence(a.job.buildCacheKey())
	} else if options.PrefixCacheTokenCount > 0 && a.job.input != "" {
		record.CachedTokenCount = inputTokenCount * a.server.stepper.insertText(a.job.buildCacheKey(), "") / len(a.job.input)
	}
	a.encoder.inputTokenCount, a.encoder.cachedTokenCount = inputTokenCount, record.CachedTokenCount
	record.PrefillDuration = a.server.options.Cost.ComputePrefillTime(inputTokenCount - record.CachedTokenCount)
	record.Phase, record.StartTime = PhaseStart, startTime.UnixNano()
	a.server.options.Log.appendRecord(record)
	a.dueTime = startTime.Add(record.PrefillDuration)
	if faults := a.server.faults.Load(); faults.CrashText != "" && strings.Contains(a.job.input, faults.CrashText) {
		a.server.simulateCrash(cmp.Or(faults.CrashDuration, defaultCrashDuration))
	}
	a.sendStreamHeaders()
	if a.job.stream && a.job.chat {
		a.encoder.appendRoleChunks()
	}
	return startTime
}

// recordBatchPrefill copies the figures of a prefill that has ended. The batch
// counts a continuation's prefix in bytes, as it does a prompt, and the record in words.
func (a *attempt) recordBatchPrefill() {
	sequence, record := a.sequence, &a.record
	record.CachedTokenCount = a.encoder.inputTokenCount * sequence.CachedTokenCount / sequence.InputTokenCount
	record.PrefillDuration = time.Duration(sequence.CountPrefilledTokens()) * a.server.options.Cost.PerInputToken
	a.encoder.cachedTokenCount = record.CachedTokenCount
}

// reserveMemory blocks until the next token fits in the KV cache. It returns false if the client disconnects first.
func (a *attempt) reserveMemory(allocation *kvAllocation) bool {
	cost, tokenCount := a.server.options.Cost, a.encoder.inputTokenCount+a.encoder.outputTokenCount
	for !a.server.kvCache.resizeAllocation(allocation, tokenCount+1) {
		if !timing.Sleep(a.ctx, max(cost.PerOutputToken, time.Millisecond)) {
			return false
		}
		a.dueTime = time.Now().Add(cost.ComputePrefillTime(tokenCount))
	}
	return true
}

func (s *Server) computeTokenInterval() time.Duration {
	factor := max(1, s.faults.Load().SlowdownFactor)
	if s.options.BatchSlowdown > 0 && s.options.SlotCount > 1 {
		factor *= 1 + s.options.BatchSlowdown*float64(s.GetStatus().RunningCount-1)/float64(s.options.SlotCount-1)
	}
	return time.Duration(float64(s.options.Cost.PerOutputToken) * factor)
}

// applyFaults returns an empty Outcome if the attempt continues.
func (a *attempt) applyFaults(startTime time.Time, stepCount int) Outcome {
	if a.server.faults.Load().Hang {
		if !a.server.waitWhileHanging(a.ctx) {
			return OutcomeDisconnected
		}
		a.dueTime = time.Now()
	}
	if a.server.wasDownSince(startTime) {
		return OutcomeFault
	}
	if faults := a.server.faults.Load(); faults.CutAfterTokenCount > 0 && stepCount >= faults.CutAfterTokenCount &&
		strings.Contains(a.job.input, faults.CutText) {
		if a.job.stream {
			a.cutMode = faults.CutMode
		}
		return OutcomeFault
	}
	return ""
}

// advanceChoices generates one token for each unfinished choice and reports whether all have finished.
func (a *attempt) advanceChoices() (finished bool) {
	finished, a.encoder.outputTokenCount = true, 0
	a.server.generatedTokenCount.Add(1)
	for index := range a.choices {
		c := &a.choices[index]
		if c.finishReason == "" {
			if token := c.generateToken(); index == 0 && a.server.options.PrefixCacheTokenCount > 0 {
				a.generatedText.WriteString(token)
			}
		}
		a.encoder.outputTokenCount += c.tokenCount
		finished = finished && c.finishReason != ""
	}
	return finished
}

// releaseSlot logs the end of the attempt and blocks until its slot is free.
func (a *attempt) releaseSlot(outcome Outcome) {
	s := a.server
	s.slots.beginRelease()
	defer s.slots.finishRelease()
	var delay time.Duration
	if outcome == OutcomeDisconnected {
		untilNextToken := min(max(0, time.Until(a.dueTime)), s.options.Cost.PerOutputToken)
		delay = cmp.Or(s.faults.Load().ReleaseDelay, s.options.Quirks.ReleaseDelay, untilNextToken)
	}
	a.record.EndTime = time.Now().UnixNano()
	a.record.ReleaseTime = a.record.EndTime + int64(delay)
	a.logEnd(outcome)
	if delay > 0 {
		timing.Sleep(s.ctx, delay)
	}
}

func (a *attempt) logEnd(outcome Outcome) {
	a.record.Phase, a.record.Outcome = PhaseEnd, outcome
	a.record.EndTime = cmp.Or(a.record.EndTime, time.Now().UnixNano())
	a.server.options.Log.appendRecord(&a.record)
}
