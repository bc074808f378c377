package api

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/request"
)

const (
	// minGatedBytes is the size above which a body counts toward the gate and can be refused by it.
	minGatedBytes = 16 << 10
	// A body is overdue once it has taken overdueTime to be parsed and stored. More than maxOverdueBytes mean a standing queue.
	overdueTime     = 150 * time.Millisecond
	maxOverdueBytes = 4 << 20
	// hugeBodyBytes separates the parser queues, so that a conversation does not wait behind an image.
	hugeBodyBytes = 1 << 20
)

var errUploadBacklog = &request.RefusedError{
	Cause:  "upload_backlog",
	Reason: "large request bodies arrive faster than the cluster can store them", RetryAfter: time.Second,
}

// uploadGate refuses large bodies while earlier ones queue. It measures their whole path, so it
// needs no configured rate and follows whichever is slowest: parsing, the network or a majority's
// disks. See journal/body-store.md.
type uploadGate struct {
	largeParsers, hugeParsers *semaphore.Weighted

	mutex sync.Mutex
	// uploads lists the bodies that have been read and whose submission has not ended, oldest first.
	uploads []upload
}

type upload struct {
	call      *call
	byteCount int64
	startTime time.Time
}

// newUploadGate gives each class of bodies a quarter of the processors for parsing, so that they do not delay other calls.
func newUploadGate() *uploadGate {
	parserCount := int64(max(runtime.GOMAXPROCS(0)/4, 1))
	return &uploadGate{largeParsers: semaphore.NewWeighted(parserCount), hugeParsers: semaphore.NewWeighted(parserCount)}
}

// add replaces an earlier entry of call. releaseBody removes it.
func (gate *uploadGate) add(call *call, byteCount int64) {
	gate.remove(call)
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.uploads = append(gate.uploads, upload{call, byteCount, time.Now()})
}

func (gate *uploadGate) remove(call *call) {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.uploads = slices.DeleteFunc(gate.uploads, func(other upload) bool { return other.call == call })
}

// isBacklogged leaves out the largest body: one image is slow without any queue.
func (gate *uploadGate) isBacklogged() bool {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	overdueByteCount, largestByteCount, now := int64(0), int64(0), time.Now()
	for _, queued := range gate.uploads {
		if now.Sub(queued.startTime) < overdueTime {
			break
		}
		overdueByteCount, largestByteCount = overdueByteCount+queued.byteCount, max(largestByteCount, queued.byteCount)
	}
	return overdueByteCount-largestByteCount > maxOverdueBytes
}

// admitUpload refuses a large body, or one whose byteCount is unknown and negative. It lets the retry of a stored request pass.
func (call *call) admitUpload(key string, byteCount int64) error {
	if byteCount >= 0 && byteCount <= minGatedBytes || !call.server.uploadGate.isBacklogged() {
		return nil
	}
	return call.refuseUnlessStored(key, errUploadBacklog)
}

// parseBody enters the gate and waits for a parser. byteCount includes the stored responses that body refers to.
func (call *call) parseBody(body []byte, byteCount int64, options ParseOptions) (Submission, error) {
	gate := call.server.uploadGate
	if byteCount > minGatedBytes {
		gate.add(call, byteCount)
	}
	if byteCount > smallBodyBytes {
		parsers := gate.largeParsers
		if byteCount > hugeBodyBytes {
			parsers = gate.hugeParsers
		}
		if err := parsers.Acquire(call.request.Context(), 1); err != nil {
			return Submission{}, err
		}
		defer parsers.Release(1)
	}
	return call.protocol.ParseRequest(body, options)
}
