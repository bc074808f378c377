package bench

import (
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// windowUpdateDelay is far below the time in which a stream uses net/http's window of 4 MiB.
	windowUpdateDelay      = 100 * time.Millisecond
	windowUpdateFrameBytes = 13
)

// windowUpdateBatcher is a cleartext HTTP/2 connection whose WINDOW_UPDATE frames wait for the next other frame.
// net/http sends a packet for each 4 KiB that it has read, which would be more packets than a replica sends.
type windowUpdateBatcher struct {
	net.Conn
	timer *time.Timer

	mutex sync.Mutex
	held  []byte
}

func newWindowUpdateBatcher(socket net.Conn) *windowUpdateBatcher {
	batcher := &windowUpdateBatcher{Conn: socket}
	// If this write fails, so does the next read.
	batcher.timer = time.AfterFunc(windowUpdateDelay, func() { _, _ = batcher.Write(nil) })
	return batcher
}

// isWindowUpdate can be wrong for the end of another frame, which is then late but still in order.
func isWindowUpdate(data []byte) bool {
	const header = "\x00\x00\x04" + string(rune(http2.FrameWindowUpdate))
	isOneOrTwoFrames := len(data) == windowUpdateFrameBytes || len(data) == 2*windowUpdateFrameBytes
	return isOneOrTwoFrames && string(data[:len(header)]) == header
}

func (batcher *windowUpdateBatcher) Write(data []byte) (int, error) {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	wasEmpty := len(batcher.held) == 0
	if batcher.held = append(batcher.held, data...); isWindowUpdate(data) {
		if wasEmpty {
			batcher.timer.Reset(windowUpdateDelay)
		}
		return len(data), nil
	}
	if batcher.timer.Stop(); len(batcher.held) == 0 {
		return 0, nil
	}
	_, err := batcher.Conn.Write(batcher.held)
	if batcher.held = batcher.held[:0]; err != nil {
		return 0, err
	}
	return len(data), nil
}
