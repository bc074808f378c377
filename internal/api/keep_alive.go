package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

// scansPerKeepAlive is the resolution of the keep-alive interval. A keep-alive is early by at most one scan.
const scansPerKeepAlive = 20

// activity tracks whether one stream needs a keep-alive.
type activity struct {
	scanner *idleScanner
	// lastWriteTime is a time.Duration on the scanner's clock.
	lastWriteTime atomic.Int64
	// idleSignals receives a value when a keep-alive is due.
	idleSignals chan struct{}
	isClosed    atomic.Bool
}

func (activity *activity) signalIdle() { wakeup.Send(activity.idleSignals) }

func (activity *activity) recordWrite() {
	activity.lastWriteTime.Store(int64(time.Since(activity.scanner.origin)))
}

// countRemainingScans returns the number of scans that may pass before a keep-alive. It is 0 if one is due.
func (activity *activity) countRemainingScans() int {
	scanner := activity.scanner
	silence := time.Since(scanner.origin) - time.Duration(activity.lastWriteTime.Load())
	return int(max(0, scansPerKeepAlive*scanner.scanInterval-silence) / scanner.scanInterval)
}

// idleScanner is a timing wheel that visits each stream about once per keep-alive interval.
// A timer per stream would wake each active one too.
type idleScanner struct {
	origin       time.Time
	scanInterval time.Duration
	// additions receives a value after a stream was added.
	additions chan struct{}

	mutex sync.Mutex
	// wheel[position] was scanned last.
	wheel    [scansPerKeepAlive + 1][]*activity
	position int
	// activityCount includes the closed activities that no scan has dropped yet.
	activityCount int
}

func newIdleScanner(keepAliveInterval time.Duration) *idleScanner {
	scanInterval := max(keepAliveInterval/scansPerKeepAlive, time.Millisecond)
	return &idleScanner{origin: time.Now(), scanInterval: scanInterval, additions: make(chan struct{}, 1)}
}

// addActivity returns the activity of a new stream. The caller sets its isClosed at the end.
func (scanner *idleScanner) addActivity() *activity {
	added := &activity{scanner: scanner, idleSignals: make(chan struct{}, 1)}
	added.recordWrite()
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	scanner.scheduleLocked(added, scansPerKeepAlive)
	if scanner.activityCount++; scanner.activityCount == 1 {
		wakeup.Send(scanner.additions)
	}
	return added
}

func (scanner *idleScanner) scheduleLocked(scheduled *activity, scanCount int) {
	bucket := &scanner.wheel[(scanner.position+scanCount)%len(scanner.wheel)]
	*bucket = append(*bucket, scheduled)
}

// run scans until ctx ends, and sleeps while there is no stream.
func (scanner *idleScanner) run(ctx context.Context) {
	for {
		select {
		case <-scanner.additions:
		case <-ctx.Done():
			return
		}
		scanContext, stop := context.WithCancel(ctx)
		timing.RunPeriodically(scanContext, scanner.scanInterval, func() {
			if scanner.scanNextBucket() == 0 {
				stop()
			}
		})
		stop()
	}
}

// scanNextBucket returns the number of activities that remain in the wheel.
func (scanner *idleScanner) scanNextBucket() int {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	scanner.position = (scanner.position + 1) % len(scanner.wheel)
	bucket := scanner.wheel[scanner.position]
	for _, scanned := range bucket {
		if scanned.isClosed.Load() {
			scanner.activityCount--
		} else if scanCount := scanned.countRemainingScans(); scanCount > 0 {
			scanner.scheduleLocked(scanned, scanCount)
		} else {
			scanned.signalIdle()
			scanner.scheduleLocked(scanned, scansPerKeepAlive)
		}
	}
	clear(bucket)
	scanner.wheel[scanner.position] = bucket[:0]
	return scanner.activityCount
}
