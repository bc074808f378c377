package httpstream

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"lengthwise/internal/base/panics"
	"lengthwise/internal/base/timing"
)

const (
	// minPolledStreamCount is the number of streams from which polling saves enough CPU to justify its delay.
	minPolledStreamCount = 16
	// maxReadsPerPoll keeps one fast stream from delaying the others.
	maxReadsPerPoll = 64
)

var (
	// errPollingEnded returns a stream that is still running to its own goroutine.
	errPollingEnded = errors.New("polling ended")
	// errStreamSparse does so until its data arrives more often again.
	errStreamSparse = errors.New("too little data for polling")
)

// Pace tells when a response should be read next.
type Pace struct {
	// IsUrgent asks for a read as soon as data arrives. Once that ends the polling of a response, it is not polled again.
	IsUrgent bool
	// IsSuspended stops the reads, so that TCP flow control slows the server.
	IsSuspended bool
	// BatchInterval, if positive, is the time between two flushes while data arrives at least that often.
	BatchInterval time.Duration
	// TokenCount rises with the consumed tokens. Other data, such as a part of an event, does not end a batch.
	TokenCount int
	// IsOld lets the end wait for its batch, however recently the response has begun.
	IsOld bool
}

// Consumer receives a response body. Its calls are sequential and must not block, because one goroutine may serve many streams.
type Consumer interface {
	// Consume receives the next body bytes, which are valid only during the call.
	Consume(fragment []byte) error
	// Flush follows the Consume calls of one batch.
	Flush() error
	GetPace() Pace
}

// Relay passes the body to consumer, and returns the first error of consumer or of
// the connection, or io.EOF. When ctx ends, it first passes on what has already arrived.
// A panic of consumer closes the response, and continues on the caller's goroutine even if a poll loop has met it.
func (response *Response) Relay(ctx context.Context, consumer Consumer) (err error) {
	if panicError := panics.Catch(func() { err = response.relayBody(ctx, consumer) }); panicError != nil {
		response.Close()
		panics.Rethrow(panicError)
	}
	return err
}

func (response *Response) relayBody(ctx context.Context, consumer Consumer) (err error) {
	client, socket := response.client, response.connection.socket
	client.streamCount.Add(1)
	defer client.streamCount.Add(-1)
	polling := client.polling
	startTime := time.Now()
	for mayPoll := socket.nonblockingConn != nil; err == nil; {
		switch pace := consumer.GetPace(); {
		case pace.IsSuspended:
			if !timing.Sleep(ctx, PollInterval) {
				return context.Cause(ctx)
			}
		case mayPoll && !pace.IsUrgent && (pace.BatchInterval > 0 || int(client.streamCount.Load()) >= polling.MinStreamCount):
			if err = response.relayByPolling(ctx, consumer, startTime); errors.Is(err, errStreamSparse) {
				err = response.relayWhileSparse(consumer)
			} else {
				mayPoll = false
			}
		default:
			err = response.relayRead(consumer)
		}
	}
	if ctx.Err() != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		return response.drain(ctx, consumer)
	}
	return err
}

// relayRead reads from the connection once.
func (response *Response) relayRead(consumer Consumer) error {
	err := response.readFragments(consumer.Consume)
	return cmp.Or(consumer.Flush(), err)
}

// readAvailable reads a polled socket until it is empty, and then returns nil.
func (response *Response) readAvailable(consume func([]byte) error) error {
	response.connection.socket.isDrained = false
	for range maxReadsPerPoll {
		if err := response.readFragments(consume); errors.Is(err, os.ErrDeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errPollingEnded
}

// relayByPolling lends the connection to a poll loop. It returns nil if the stream continues on its own goroutine.
func (response *Response) relayByPolling(ctx context.Context, consumer Consumer, startTime time.Time) error {
	socket, pollers := response.connection.socket, &response.client.pollers
	socket.setPolled(true)
	defer socket.setPolled(false)
	polled := &polledResponse{
		response: response, consumer: consumer, phase: pollers.takePhase(), startCycle: pollers.getCycle(startTime),
	}
	pace := consumer.GetPace()
	polled.dataCycle = pollers.getCycle(time.Now()) + 1 // That data has arrived within the current cycle.
	polled.batchEndCycle = polled.findNextCycle(pollers.getCycle(time.Now()), countCycles(pace.BatchInterval))
	polled.flushedTokenCount = pace.TokenCount
	poller := newPoller(polled.poll)
	polled.watcher = endWatcher{response: response, poller: poller}
	response.poller.Store(poller)
	pollers.addPoller(poller)
	polled.watcher.watchUntil(ctx, startTime.Add(response.client.polling.EndWatchDuration))
	err := poller.waitForEnd(ctx)
	response.poller.Store(nil)
	if panics.Rethrow(err); polled.hasUnflushedData {
		err = cmp.Or(consumer.Flush(), err)
	}
	if errors.Is(err, errPollingEnded) {
		return nil
	}
	return err
}

// IsPolled reports whether data that has arrived may not have been flushed yet. It is safe for concurrent use.
func (response *Response) IsPolled() bool { return response.poller.Load() != nil }

// PollNow has a polled response read without waiting for its turn, and then as soon as its next data arrives. It is safe
// for concurrent use, and does not block.
func (response *Response) PollNow() {
	if poller := response.poller.Load(); poller != nil {
		go func() {
			poller.run(response.client.pollers.getCycle(time.Now()))
			poller.end(errStreamSparse)
		}()
	}
}

// relayWhileSparse blocks in each read. It returns nil once two tokens are so close that polling is cheaper. The reads
// of one token's parts do not count.
func (response *Response) relayWhileSparse(consumer Consumer) error {
	var tokenTime time.Time // The first token ends only a part of its gap.
	for tokenCount := consumer.GetPace().TokenCount; ; {
		if err := response.relayRead(consumer); err != nil {
			return err
		}
		pace := consumer.GetPace()
		hasToken, maxGap := pace.TokenCount > tokenCount, cmp.Or(pace.BatchInterval, PollInterval*maxEmptyPollCount/2)
		if pace.IsSuspended || hasToken && time.Since(tokenTime) < maxGap {
			return nil
		}
		if hasToken {
			tokenCount, tokenTime = pace.TokenCount, time.Now()
		}
	}
}

// drain relays what an interrupted response has received, so that it need not be generated again.
func (response *Response) drain(ctx context.Context, consumer Consumer) error {
	<-response.interrupted
	if socket := response.connection.socket; socket.nonblockingConn != nil && socket.SetDeadline(time.Time{}) == nil {
		socket.isPolled = true
		defer func() { socket.isPolled = false }()
		err := response.readAvailable(consumer.Consume)
		if err = cmp.Or(consumer.Flush(), err); err != nil && !errors.Is(err, errPollingEnded) {
			return err
		}
	}
	return context.Cause(ctx)
}
