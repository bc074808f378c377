package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// pacedBodyBytes is the size above which replicating a body noticeably delays the entries behind it.
	pacedBodyBytes = 512 << 10
	// uploadPauseFactor is the pause after a large body, as a multiple of its commit time.
	uploadPauseFactor = 8
	// maxUploadTurn bounds one body's commit and pause, so that an unavailable shard does not block the others.
	maxUploadTurn = 500 * time.Millisecond
	// smallTrafficTimeout is the time after a small submission for which large ones are paced.
	smallTrafficTimeout = 5 * time.Second
)

// uploadPacer keeps large bodies from saturating the log and the peer connections, which all requests share.
// It follows the commit time, and so the disk, network and replica count. See journal/large-request-bodies.md.
type uploadPacer struct {
	turn      *semaphore.Weighted
	startTime time.Time
	// pacingEnd is a time.Duration since startTime.
	pacingEnd atomic.Int64
}

func newUploadPacer() *uploadPacer {
	return &uploadPacer{turn: semaphore.NewWeighted(1), startTime: time.Now()}
}

// runSubmission calls submit, for a large body only after the previous one's pause.
func (pacer *uploadPacer) runSubmission(ctx context.Context, bodyBytes int, submit func() error) error {
	now := time.Since(pacer.startTime)
	if bodyBytes <= pacedBodyBytes {
		pacer.pacingEnd.Store(int64(now + smallTrafficTimeout))
		return submit()
	}
	if int64(now) >= pacer.pacingEnd.Load() {
		return submit()
	}
	if err := pacer.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	startTime, endTurn := time.Now(), sync.OnceFunc(func() { pacer.turn.Release(1) })
	timer := time.AfterFunc(maxUploadTurn, endTurn)
	err := submit()
	elapsed := time.Since(startTime)
	timer.Reset(min(uploadPauseFactor*elapsed, maxUploadTurn-elapsed))
	return err
}
