package runner

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const largeEventCount = 200

func buildLargeOutput() (output request.Output) {
	for index := range largeEventCount {
		output = output.Append(request.ChunkEvent, bytes.Repeat([]byte{byte(index)}, 100_000))
	}
	return output
}

// partRecorder is a leader that requires pinned updates within MaxUpdateBytes.
type partRecorder struct {
	t          *testing.T
	output     request.Output
	tokenCount uint32
	end        *End
}

func (recorder *partRecorder) recordUpdate(update *Update) {
	t := recorder.t
	testutil.ExpectEqual(t, "byte offset", uint64(len(recorder.output)), update.ByteOffset)
	testutil.ExpectInRange(t, "update size", 0, MaxUpdateBytes, len(update.Events)+len(update.End.GetFinalEvents()))
	testutil.ExpectEqual(t, "pinned", true, update.Pinned)
	recorder.output, recorder.end = append(recorder.output, update.Events...), update.End
	recorder.tokenCount += update.TokenCount
}

func (recorder *partRecorder) expectOutput(expected request.Output) {
	testutil.ExpectEqual(recorder.t, "the output is complete", true, bytes.Equal(expected, recorder.output))
	testutil.ExpectEqual(recorder.t, "token count", largeEventCount, recorder.tokenCount)
}

func TestLargeAppendReachesSuccessiveLeadersInAcknowledgedParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output, recorder := buildLargeOutput(), &partRecorder{t: t}
		running, leader := newIdleAttempt(t, recorder.recordUpdate)
		running.Append(output, largeEventCount, false)
		testutil.ExpectInRange(t, "unacknowledged bytes", 1, sendWindowBytes+maxPartBytes, len(recorder.output))
		for range len(output) / sendWindowBytes {
			leader.Detach()
			leader = &follower{observer: Observer{OnUpdate: recorder.recordUpdate}}
			byteOffset := uint64(len(recorder.output))
			running.setFollower(leader, byteOffset)
			leader.Acknowledge(byteOffset)
			synctest.Wait()
		}
		recorder.expectOutput(output)
	})
}

func TestStopSkipsRemainingPartsOfFinishedReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &partRecorder{t: t}
		finished, leader := newIdleAttempt(t, recorder.recordUpdate)
		finished.Append(buildLargeOutput(), largeEventCount, false)
		finished.end = &End{Reason: request.StopReason_FINISHED}
		leader.Stop()
		synctest.Wait()
		testutil.ExpectEqual(t, "reason", request.StopReason_LEADER_CHANGED, recorder.end.GetReason())
	})
}

func TestLargeFinalEventsFollowUnsentOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder, finalEvents := &partRecorder{t: t}, buildLargeOutput()
		finished, leader := newIdleAttempt(t, recorder.recordUpdate)
		finished.mutex.Lock()
		finished.output.appendEvents(testEvents, 1)
		finished.end = &End{Reason: request.StopReason_FINISHED, FinalEvents: finalEvents, FinalTokenCount: largeEventCount - 1}
		finished.splitFinalEventsLocked(finished.end)
		finished.publishAndUnlock()
		for range len(finalEvents) / sendWindowBytes {
			leader.Acknowledge(uint64(len(recorder.output)))
			synctest.Wait()
		}
		recorder.expectOutput(slices.Concat(testEvents, finalEvents))
		testutil.ExpectEqual(t, "end", finished.end, recorder.end)
	})
}

func TestOnlyLastPartOfLargeAppendIsComplete(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			output, byteCount := buildLargeOutput(), 0
			verifyUpdate := func(update *Update) {
				byteCount += len(update.Events)
				testutil.ExpectEqual(t, "is_partial", byteCount < len(output), update.IsPartial)
				testutil.ExpectEqual(t, "is_pinned_by_parts", !isPinned, update.IsPinnedByParts)
			}
			running, leader := newIdleAttempt(t, verifyUpdate)
			running.Append(output, largeEventCount, isPinned)
			for range len(output) / sendWindowBytes {
				leader.Acknowledge(uint64(byteCount))
				synctest.Wait()
			}
			testutil.ExpectEqual(t, "received bytes", len(output), byteCount)
		})
	}
}
