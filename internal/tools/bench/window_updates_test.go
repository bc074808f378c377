package bench

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
)

func TestWindowUpdatesWaitForAnotherFrameOrTheDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		defer client.Close()
		writeSizes := make(chan int, 10)
		go func() {
			for buffer := make([]byte, 100); ; {
				byteCount, err := server.Read(buffer)
				if err != nil {
					return
				}
				writeSizes <- byteCount
			}
		}()
		expectWrites := func(expected ...int) {
			t.Helper()
			var actual []int
			for synctest.Wait(); len(writeSizes) > 0; {
				actual = append(actual, <-writeSizes)
			}
			if !slices.Equal(expected, actual) {
				t.Errorf("write sizes: expected %v, actual %v", expected, actual)
			}
		}
		framer := http2.NewFramer(newWindowUpdateBatcher(client), nil)
		_ = framer.WriteWindowUpdate(0, 1)
		expectWrites()
		_ = framer.WriteRSTStream(1, http2.ErrCodeCancel) // It has the size of a window update.
		expectWrites(2 * windowUpdateFrameBytes)
		_ = framer.WriteWindowUpdate(1, 1)
		time.Sleep(windowUpdateDelay)
		expectWrites(windowUpdateFrameBytes)
	})
}
