package transport

import (
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// peekingReader leaves the last byte of each read in the socket. Linux acknowledges every second
// small segment at once only if the receive queue is empty, so acknowledgements then wait for data.
type peekingReader struct{ keptCount int }

func (r *peekingReader) tryRead(descriptor int, buffer []byte) (int, error) {
	if len(buffer) <= r.keptCount {
		if err := r.discardBytes(descriptor, make([]byte, r.keptCount)); err != nil {
			return 0, err
		}
		r.keptCount = 0
	}
	size, _, err := unix.Recvfrom(descriptor, buffer, unix.MSG_PEEK)
	switch {
	case err == unix.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, err
	case size == 0:
		return 0, io.EOF
	case size == r.keptCount:
		// The kept byte hides the end of the stream.
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0); count > 0 {
			return 0, io.EOF
		}
		return 0, os.ErrDeadlineExceeded
	}
	err = r.discardBytes(descriptor, buffer[:size-1])
	size, r.keptCount = copy(buffer, buffer[r.keptCount:size]), 1
	return size, err
}

func (*peekingReader) discardBytes(descriptor int, buffer []byte) (err error) {
	if len(buffer) > 0 {
		_, _, err = unix.Recvfrom(descriptor, buffer, unix.MSG_TRUNC)
	}
	return err
}
