package multiplex

import (
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"lengthwise/internal/testing/testutil"
)

// A client opens, feeds, starves and resets streams at random. Once it has returned all credit, no stream may be left
// blocked, and the connection must have got back every byte of its receive window.
func TestRandomClientLeavesNothingBlocked(t *testing.T) {
	const stepCount, maxResponseBytes = 200, 200_000
	handler := func(writer http.ResponseWriter, request *http.Request) {
		stream := writer.(*Stream)
		if stream.id%3 != 0 {
			_, _ = io.Copy(io.Discard, request.Body)
		}
		data := make([]byte, stream.id*7919%maxResponseBytes)
		_, _ = stream.Write(data[stream.TryWrite(data):])
	}
	for seed := range uint64(20) {
		runWithFrames(t, handler, func(f *fixture) {
			random, lastID := rand.New(rand.NewPCG(seed, 0)), uint32(1)
			f.sendPost(lastID)
			for range stepCount {
				streamID := 1 + 2*random.Uint32N(lastID/2+1)
				switch random.IntN(8) {
				case 0:
					lastID += 2
					f.sendPost(lastID)
				case 1, 2:
					_ = f.WriteData(streamID, random.IntN(2) == 0, make([]byte, random.IntN(4096)))
				case 3:
					_ = f.WriteRSTStream(streamID, http2.ErrCodeCancel)
				case 4:
					_ = f.WriteWindowUpdate(streamID*random.Uint32N(2), 1+random.Uint32N(50_000))
				case 5:
					_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: random.Uint32N(70_000)})
				default:
					time.Sleep(time.Duration(random.IntN(2)) * FlushDelay)
				}
			}
			_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxResponseBytes})
			for streamID := uint32(1); streamID <= lastID; streamID += 2 {
				_ = f.WriteData(streamID, true, nil)
			}
			synctest.Wait()
			_ = f.WriteWindowUpdate(0, stepCount*maxResponseBytes)
			synctest.Wait()

			f.server.mutex.Lock()
			defer f.server.mutex.Unlock()
			testutil.ExpectEqual(f, "connections", 1, len(f.server.connections))
			for served := range f.server.connections {
				served.mutex.Lock()
				window := served.receiveWindow
				testutil.ExpectEqual(f, "receive window", receiveWindowBytes, window.available+window.consumed)
				testutil.ExpectEqual(f, "is shutting down", false, served.isShuttingDown)
				testutil.ExpectEqual(f, "open streams", 0, len(served.streams))
				testutil.ExpectEqual(f, "handlers", 0, served.handlerCount.Load())
				served.mutex.Unlock()
			}
		})
	}
}
