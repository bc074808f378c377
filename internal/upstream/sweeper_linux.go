package upstream

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxSweepEventCount bounds the sockets served per acquisition of the sweeper's mutex.
const maxSweepEventCount = 128

// sweptSocket is one registration with a sweeper.
type sweptSocket struct {
	readOnce func() error
	// result receives the first error of readOnce.
	result chan error
}

// epollSweeper implements sweeper with a level-triggered epoll instance.
type epollSweeper struct {
	// epollFile lets the runtime's poller wait for epollDescriptor.
	epollFile       *os.File
	epollDescriptor int
	socketCount     atomic.Int64
	goroutine       sync.WaitGroup

	// mutex is held during a sweep, whose reads do not block. sockets is nil once the sweeper is closed.
	mutex   sync.Mutex
	sockets map[int]sweptSocket
	events  [maxSweepEventCount]unix.EpollEvent
}

func startSweeper() (sweeper, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	err = unix.SetNonblock(descriptor, true)
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, rawError := file.SyscallConn()
	// SetDeadline fails if the runtime cannot poll the file.
	if err := errors.Join(err, rawError, file.SetDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	sweeper := &epollSweeper{epollFile: file, epollDescriptor: descriptor, sockets: make(map[int]sweptSocket)}
	sweeper.goroutine.Go(func() {
		_ = raw.Read(func(uintptr) bool { // Returns when the file is closed.
			for {
				if sweeper.readReadySockets() == 0 {
					return false
				}
			}
		})
	})
	return sweeper, nil
}

// readReadySockets returns the number of sockets that were readable.
func (sweeper *epollSweeper) readReadySockets() int {
	sweeper.mutex.Lock()
	defer sweeper.mutex.Unlock()
	count, err := unix.EpollWait(sweeper.epollDescriptor, sweeper.events[:], 0)
	if err != nil { // A call with timeout 0 on an open instance is never interrupted.
		return 0
	}
	for _, event := range sweeper.events[:count] {
		if err := sweeper.sockets[int(event.Fd)].readOnce(); err != nil {
			sweeper.removeSocketLocked(int(event.Fd), err)
		}
	}
	return count
}

func (sweeper *epollSweeper) getSocketCount() int { return int(sweeper.socketCount.Load()) }

func (sweeper *epollSweeper) sweepSocket(ctx context.Context, descriptor int, readOnce func() error) error {
	socket := sweptSocket{readOnce: readOnce, result: make(chan error, 1)}
	if err := sweeper.addSocket(descriptor, socket); err != nil {
		return err
	}
	select {
	case err := <-socket.result:
		return err
	case <-ctx.Done():
		sweeper.mutex.Lock()
		sweeper.removeSocketLocked(descriptor, ctx.Err())
		sweeper.mutex.Unlock()
		return <-socket.result
	}
}

func (sweeper *epollSweeper) addSocket(descriptor int, socket sweptSocket) error {
	sweeper.mutex.Lock()
	defer sweeper.mutex.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(descriptor)}
	if sweeper.sockets == nil || unix.EpollCtl(sweeper.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &event) != nil {
		return errSweepEnded
	}
	sweeper.sockets[descriptor] = socket
	sweeper.socketCount.Add(1)
	return nil
}

func (sweeper *epollSweeper) removeSocketLocked(descriptor int, err error) {
	if socket, ok := sweeper.sockets[descriptor]; ok {
		_ = unix.EpollCtl(sweeper.epollDescriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // Cannot fail for a registered socket.
		delete(sweeper.sockets, descriptor)
		sweeper.socketCount.Add(-1)
		socket.result <- err
	}
}

func (sweeper *epollSweeper) close() {
	sweeper.mutex.Lock()
	for descriptor := range sweeper.sockets {
		sweeper.removeSocketLocked(descriptor, errSweepEnded)
	}
	sweeper.sockets = nil
	sweeper.mutex.Unlock()
	_ = sweeper.epollFile.Close()
	sweeper.goroutine.Wait()
}
