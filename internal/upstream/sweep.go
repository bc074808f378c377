package upstream

import (
	"cmp"
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
)

// socketsPerSweeper is the load past which another sweeper starts, about half a core at 30 ms a token.
const socketsPerSweeper = 1000

// errSweepEnded returns a socket that is still in use to its stream's goroutine.
var errSweepEnded = errors.New("sweep ended")

// sweeper reads many sockets on one goroutine. For each token that saves a
// goroutine wake-up and a read that returns EAGAIN (journal/upstream-token-path.md).
type sweeper interface {
	// sweepSocket calls readOnce, which must not block, whenever descriptor is readable. It
	// returns the first error of readOnce or ctx, or errSweepEnded. No call is in progress then.
	sweepSocket(ctx context.Context, descriptor int, readOnce func() error) error
	getSocketCount() int
	// close ends every sweep with errSweepEnded.
	close()
}

// sweeperGroup starts sweepers on demand, up to one per two processors.
type sweeperGroup struct {
	mutex    sync.Mutex
	sweepers []sweeper
	// stopped is set after close or a failure to start a sweeper.
	stopped bool
}

// selectSweeper returns the least loaded sweeper, or nil if there is none.
func (group *sweeperGroup) selectSweeper() sweeper {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	var selected sweeper
	if len(group.sweepers) > 0 {
		selected = slices.MinFunc(group.sweepers, func(left, right sweeper) int {
			return cmp.Compare(left.getSocketCount(), right.getSocketCount())
		})
	}
	if group.stopped || selected != nil && (selected.getSocketCount() < socketsPerSweeper || len(group.sweepers) >= runtime.GOMAXPROCS(0)/2) {
		return selected
	}
	started, err := startSweeper()
	if group.stopped = err != nil; group.stopped {
		return selected
	}
	group.sweepers = append(group.sweepers, started)
	return started
}

func (group *sweeperGroup) close() {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	for _, sweeper := range group.sweepers {
		sweeper.close()
	}
	group.sweepers, group.stopped = nil, true
}

// relayOnSweeper lends the socket to a sweeper until the stream ends or is due
// for coalescing. It returns nil if the stream continues on its own goroutine.
func (stream *stream) relayOnSweeper(ctx context.Context, response *response) error {
	connection := response.connection
	socket := connection.socket
	if socket.raw == nil || connection.transport != socket { // A TLS read may need to write.
		return nil
	}
	sweeper := stream.pool.sweepers.selectSweeper()
	if sweeper == nil || !response.stopCancellation() {
		return nil
	}
	defer func() { response.stopCancellation = context.AfterFunc(ctx, connection.close) }()
	if !socket.detachFromRuntime() {
		return nil
	}
	err := sweeper.sweepSocket(ctx, socket.detachedDescriptor, func() error {
		err := stream.relayRead(response)
		if errors.Is(err, os.ErrDeadlineExceeded) || err == nil && stream.getCoalescingInterval() > 0 {
			return errSweepEnded
		}
		return err
	})
	attachError := socket.attachToRuntime()
	response.reusable = response.reusable && attachError == nil
	if errors.Is(err, errSweepEnded) {
		return attachError
	}
	return err
}
