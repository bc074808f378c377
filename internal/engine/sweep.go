package engine

import (
	"context"
	"errors"
	"os"
	"time"
)

const (
	// CoalescingThreshold is the reply length in tokens past which SetCoalescing applies.
	CoalescingThreshold = 256
	// MaxCoalescingInterval bounds the argument of SetCoalescing.
	MaxCoalescingInterval = 250 * time.Millisecond

	// minSweptStreamCount is the number of streams from which sweeping saves enough CPU to justify its delay.
	minSweptStreamCount = 16
	// maxReadsPerSweep keeps one fast stream from delaying the others.
	maxReadsPerSweep = 64
)

// errSweepEnded returns a stream that is still running to its own goroutine.
var errSweepEnded = errors.New("sweep ended")

// getCoalescingInterval returns 0 for a short reply and at the end of a reply.
func (stream *stream) getCoalescingInterval() time.Duration {
	if stream.attempt.TokenCount+stream.tokenCount <= CoalescingThreshold || stream.parser.finishReason != "" {
		return 0
	}
	return time.Duration(stream.pool.coalescingInterval.Load())
}

func (stream *stream) shouldSweep(socket *socket) bool {
	return stream.tokenCount > 0 && socket.nonblockingConn != nil &&
		(stream.pool.streamCount.Load() >= minSweptStreamCount || stream.getCoalescingInterval() > 0)
}

// relayOnSweeper lends the connection to a sweeper. It returns nil if the stream continues on its own goroutine.
func (stream *stream) relayOnSweeper(ctx context.Context, response *response) error {
	socket := response.connection.socket
	socket.setPolled(true)
	defer socket.setPolled(false)
	err := stream.pool.sweepers.pollUntilError(ctx, func() (time.Duration, error) {
		socket.isDrained = false
		for range maxReadsPerSweep {
			if err := stream.relayRead(response); errors.Is(err, os.ErrDeadlineExceeded) {
				return stream.getCoalescingInterval(), nil
			} else if err != nil {
				return 0, err
			}
		}
		return 0, errSweepEnded
	})
	if errors.Is(err, errSweepEnded) {
		return nil
	}
	return err
}
