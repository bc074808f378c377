package multiplex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"

	"lengthwise/internal/testing/testutil"
)

func TestConcurrentBodiesArriveWholeUnderFlowControl(t *testing.T) {
	echoBody := func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writer.Header().Set("X-Large", strings.Repeat("~", len(body)%(2*maxFrameBytes)))
		_, _ = writer.Write(body[writer.(*Stream).TryWrite(body):])
	}
	for _, windowBytes := range []int{1 << 16, 4<<20 - 1} {
		runWithClient(t, windowBytes, echoBody, func(f *fixture, client *http.Client) {
			var calls sync.WaitGroup
			for index := range 40 {
				calls.Go(func() {
					sent := make([]byte, index*index*index*index/2)
					_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(sent)
					response, err := client.Post("http://server/", "", bytes.NewReader(sent))
					testutil.RequireNoError(f, err)
					defer response.Body.Close()
					received, err := io.ReadAll(response.Body)
					testutil.RequireNoError(f, err)
					testutil.ExpectEqual(f, fmt.Sprint("body ", index, " is equal"), true, bytes.Equal(sent, received))
					testutil.ExpectEqual(f, "header size", len(sent)%(2*maxFrameBytes),
						len(response.Header.Get("X-Large")))
				})
			}
			calls.Wait()
		})
	}
}

func TestDataWaitsForBothWindows(t *testing.T) {
	writeBody := func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, initialWindowBytes+100))
	}
	runWithFrames(t, writeBody, func(f *fixture) {
		_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 10})
		f.sendGet(1)
		f.expectFrames("SETTINGS 0, HEADERS 1 200, DATA 1 10")
		_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
		_ = f.WriteWindowUpdate(1, 15)
		f.expectFrames("SETTINGS 0, DATA 1 5")
		_ = f.WriteWindowUpdate(1, 1<<20)
		f.expectFrames("DATA 1 16384, DATA 1 16384, DATA 1 16384, DATA 1 16368")
		_ = f.WriteWindowUpdate(0, 60)
		f.expectFrames("DATA 1 60")
		_ = f.WriteWindowUpdate(0, 60)
		f.expectFrames("DATA 1 40, DATA 1 end")
	})
}

func TestBlockedStreamsTakeTurns(t *testing.T) {
	handler := func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 1<<20)) }
	runWithFrames(t, handler, func(f *fixture) {
		f.sendGet(1)
		_ = f.WriteWindowUpdate(1, 1<<20)
		f.takeFrames()
		f.sendGet(3)
		f.takeFrames()
		for _, expected := range []string{"DATA 1 100", "DATA 3 100", "DATA 1 100", "DATA 3 100"} {
			_ = f.WriteWindowUpdate(0, 100)
			f.expectFrames(expected)
		}
	})
}

func TestOnlyFlushAndTheEndSkipTheDelay(t *testing.T) {
	runWithFrames(t, func(writer http.ResponseWriter, _ *http.Request) {
		stream := writer.(*Stream)
		stream.TryWrite([]byte("a"))
		time.Sleep(time.Second)
		stream.TryWrite([]byte("ab"))
		stream.Flush()
		time.Sleep(time.Second)
	}, func(f *fixture) {
		f.sendGet(1)
		f.expectFrames("")
		time.Sleep(FlushDelay)
		f.expectFrames("HEADERS 1 200, DATA 1 1")
		time.Sleep(time.Second - FlushDelay)
		f.expectFrames("DATA 1 2")
		time.Sleep(time.Second)
		f.expectFrames("DATA 1 end")
	})
}

func TestAbortedResponseIsNeverEnded(t *testing.T) {
	for name, abort := range map[string]func(*Stream){
		"panic": func(*Stream) { panic(http.ErrAbortHandler) },
		"write timeout": func(stream *Stream) {
			_ = stream.SetWriteDeadline(time.Now().Add(time.Second))
			if _, err := stream.Write([]byte("a")); !errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("Write without credit: expected a timeout, actual %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFrames(t, func(writer http.ResponseWriter, _ *http.Request) {
				writer.WriteHeader(http.StatusOK)
				abort(writer.(*Stream))
			}, func(f *fixture) {
				_ = f.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
				f.sendGet(1)
				time.Sleep(time.Second)
				f.expectFrames("SETTINGS 0, HEADERS 1 200, RST_STREAM 1 INTERNAL_ERROR")
			})
		})
	}
}

func TestBodyIsReadOnlyIfComplete(t *testing.T) {
	reportBody := func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(time.Second))
		switch body, err := io.ReadAll(request.Body); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			writer.WriteHeader(http.StatusRequestTimeout)
		case err != nil:
			writer.WriteHeader(http.StatusBadRequest)
		default:
			_, _ = writer.Write(body)
		}
	}
	const complete = "HEADERS 1 200, DATA 1 3, DATA 1 end"
	sendEnd := func(f *fixture) { _ = f.WriteData(1, true, nil) }
	for _, testCase := range []struct {
		name, field string
		finish      func(*fixture)
		expected    string
	}{
		{"declared length", "content-length 3", sendEnd, complete},
		{"trailers", "a b", func(f *fixture) { f.sendHeaders(1, true, "a b") }, complete},
		{"expectation", "expect 100-continue", sendEnd, "HEADERS 1 100, " + complete},
		{"too short", "content-length 4", sendEnd, "HEADERS 1 400, DATA 1 end"},
		{"too long", "content-length 2", sendEnd, "RST_STREAM 1 PROTOCOL_ERROR, RST_STREAM 1 STREAM_CLOSED"},
		{"reset", "a b", func(f *fixture) { _ = f.WriteRSTStream(1, http2.ErrCodeCancel) }, ""},
		{"timeout", "a b", func(*fixture) {}, "HEADERS 1 408, DATA 1 end, RST_STREAM 1 NO_ERROR"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithFrames(t, reportBody, func(f *fixture) {
				f.sendPost(1, testCase.field)
				_ = f.WriteDataPadded(1, false, []byte("abc"), make([]byte, 5))
				testCase.finish(f)
				time.Sleep(time.Second + maxDiscardDuration)
				f.expectFrames(testCase.expected)
			})
		})
	}
}

func TestUploadMayEndAfterItsResponse(t *testing.T) {
	runWithFrames(t, func(http.ResponseWriter, *http.Request) {}, func(f *fixture) {
		f.sendPost(1)
		f.expectFrames("HEADERS 1 200, DATA 1 end")
		f.sendBody(1, receiveWindowBytes/2)
		f.expectFrames("WINDOW_UPDATE 1 524288, WINDOW_UPDATE 0 524288")
		_ = f.WriteData(1, true, nil)
		time.Sleep(maxDiscardDuration)
		f.expectFrames("")
	})
}

func TestInvalidFramesEndTheirStreamOrConnection(t *testing.T) {
	const streamError, connectionError = "RST_STREAM 3 PROTOCOL_ERROR", "GOAWAY 0 1 PROTOCOL_ERROR"
	for _, testCase := range []struct {
		name     string
		send     func(*fixture)
		expected string
	}{
		{"connection header", func(f *fixture) { f.sendGet(3, "connection close") }, streamError},
		{"two lengths", func(f *fixture) { f.sendPost(3, "content-length 1", "content-length 2") }, streamError},
		{"no path", func(f *fixture) { f.sendHeaders(3, true, ":method GET", ":scheme http") }, streamError},
		{"data after a rejected header", func(f *fixture) {
			f.sendPost(3, "Upper case")
			_ = f.WriteData(3, false, []byte("a"))
			_ = f.WriteData(3, true, []byte("a"))
		}, streamError + ", RST_STREAM 3 STREAM_CLOSED"},
		{"large headers", func(f *fixture) {
			f.sendGet(3, "a "+strings.Repeat("a", 3000), "b "+strings.Repeat("a", 3000))
		}, "HEADERS 3 431, DATA 3 end"},
		{"data after the end", func(f *fixture) { _ = f.WriteData(1, true, nil) }, "RST_STREAM 1 STREAM_CLOSED"},
		{"stream window overflow", func(f *fixture) { _ = f.WriteWindowUpdate(1, maxWindowBytes) },
			"RST_STREAM 1 FLOW_CONTROL_ERROR"},
		{"connection window overflow", func(f *fixture) { _ = f.WriteWindowUpdate(0, maxWindowBytes) },
			"GOAWAY 0 1 FLOW_CONTROL_ERROR"},
		{"large frame", func(f *fixture) { _ = f.WriteData(1, true, make([]byte, maxFrameBytes+1)) },
			"GOAWAY 0 1 FRAME_SIZE_ERROR"},
		{"even stream", func(f *fixture) { f.sendGet(2) }, connectionError},
		{"unopened stream", func(f *fixture) { _ = f.WriteData(3, true, nil) }, connectionError},
		{"reused stream", func(f *fixture) {
			_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
			f.sendGet(1)
		}, connectionError},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithFrames(t, waitForCancellation, func(f *fixture) {
				f.sendGet(1)
				testCase.send(f)
				f.expectFrames(testCase.expected)
				time.Sleep(lingerDuration)
				f.expectEnded(strings.HasPrefix(testCase.expected, "GOAWAY"))
			})
		})
	}
}

func TestUnreadBodiesAreBoundedAndRefunded(t *testing.T) {
	runWithFrames(t, waitForCancellation, func(f *fixture) {
		f.sendPost(1)
		f.sendBody(1, receiveWindowBytes)
		f.expectFrames("")
		_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
		f.expectFrames("WINDOW_UPDATE 0 1048576")
		f.sendBody(1, receiveWindowBytes/2)
		f.expectFrames("WINDOW_UPDATE 0 524288")
		f.sendPost(3)
		f.sendPost(5)
		f.sendBody(3, receiveWindowBytes)
		f.sendBody(5, maxFrameBytes)
		frames := f.takeFrames()
		testutil.ExpectEqual(f, "ends with a flow-control error: "+frames, true,
			strings.HasSuffix(frames, "GOAWAY 0 5 FLOW_CONTROL_ERROR"))
	})
}

func TestResetStreamsCountUntilTheirHandlersReturn(t *testing.T) {
	runWithFrames(t, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) }, func(f *fixture) {
		for streamID := uint32(1); streamID < 2*testMaxStreams; streamID += 2 {
			f.sendGet(streamID)
			_ = f.WriteRSTStream(streamID, http2.ErrCodeCancel)
		}
		f.sendGet(201)
		time.Sleep(time.Second)
		f.expectFrames("RST_STREAM 201 REFUSED_STREAM")
		f.sendGet(203)
		time.Sleep(time.Second)
		f.expectFrames("HEADERS 203 200, DATA 203 end")
	})
}

func TestHandlersOfAllConnectionsAreBounded(t *testing.T) {
	runWithFrames(t, waitForCancellation, func(f *fixture) {
		for index := range uint32(testMaxStreams) {
			f.sendGet(2*index + 1)
		}
		other := connectFixture(f.T, f.server).exchangeSettings()
		for index := range uint32(testMaxHandlers - testMaxStreams + 1) {
			other.sendGet(2*index + 1)
		}
		other.expectFrames("RST_STREAM 101 REFUSED_STREAM")
		_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
		synctest.Wait()
		other.sendGet(103)
		other.expectFrames("")
	})
}

func TestDiscardedUploadsOfAllConnectionsAreBounded(t *testing.T) {
	runWithFrames(t, func(http.ResponseWriter, *http.Request) {}, func(f *fixture) {
		const connectionCount = 3
		resetCount := 0
		for range connectionCount {
			other := connectFixture(f.T, f.server).exchangeSettings()
			for index := range uint32(testMaxStreams) {
				other.sendPost(2*index + 1)
				resetCount += strings.Count(other.takeFrames(), "NO_ERROR")
			}
		}
		testutil.ExpectEqual(f, "uploads reset at once", connectionCount*testMaxStreams-maxDiscardCount, resetCount)
	})
}

func TestClientThatDoesNotReadIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, waitForCancellation)
		f.sendPreface()
		f.sendGet(1)
		time.Sleep(testWriteTimeout - time.Second)
		f.expectEnded(false)
		time.Sleep(time.Second)
		f.expectEnded(true)
	})
}

func TestUnreadAnswersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, waitForCancellation)
		f.sendPreface()
		synctest.Wait()
		var pings bytes.Buffer
		for framer := http2.NewFramer(&pings, nil); pings.Len() <= maxControlBytes; {
			_ = framer.WritePing(false, [8]byte{})
		}
		_, _ = pings.WriteTo(f.socket)
		f.expectEnded(true)
	})
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, waitForCancellation)
		go f.collectFrames()
		time.Sleep(f.server.options.PrefaceTimeout)
		f.expectEnded(true)
	})
	runWithFrames(t, waitForCancellation, func(f *fixture) {
		f.sendGet(1)
		time.Sleep(2 * testIdleTimeout)
		_ = f.WriteRSTStream(1, http2.ErrCodeCancel)
		time.Sleep(testIdleTimeout - time.Second)
		f.expectFrames("")
		time.Sleep(time.Second + lingerDuration)
		f.expectFrames("GOAWAY 0 1 NO_ERROR")
		f.expectEnded(true)
	})
}

func TestShutdownEndsOpenStreamsAndStartsNoOther(t *testing.T) {
	for _, isByHeader := range []bool{false, true} {
		runWithFrames(t, func(writer http.ResponseWriter, _ *http.Request) {
			if isByHeader {
				writer.Header().Set("Connection", "close")
			}
			writer.(*Stream).Flush()
			time.Sleep(time.Minute)
		}, func(f *fixture) {
			f.sendGet(1)
			if synctest.Wait(); !isByHeader {
				go f.server.Shutdown(f.Context())
			}
			f.expectFrames("HEADERS 1 200, GOAWAY 0 1 NO_ERROR")
			f.sendPost(3)
			f.sendBody(3, maxFrameBytes)
			time.Sleep(time.Minute + lingerDuration)
			f.expectFrames("DATA 1 end")
			f.expectEnded(true)
		})
	}
}

func TestResponseToHeadHasNoBody(t *testing.T) {
	runWithFrames(t, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("a")) },
		func(f *fixture) {
			f.sendHeaders(1, true, ":method HEAD", ":scheme http", ":path /")
			f.expectFrames("HEADERS 1 200, DATA 1 end")
		})
}

func TestUnreadSmallBodiesBlockNoOtherUpload(t *testing.T) {
	const bodySize = testSmallBodyBytes
	handler := func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/wait" {
			<-request.Context().Done()
		}
		_, _ = io.Copy(io.Discard, request.Body)
	}
	runWithClient(t, 1<<20, handler, func(f *fixture, client *http.Client) {
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		post := func(path string) error {
			call, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://a"+path, bytes.NewReader(make([]byte, bodySize)))
			response, err := client.Do(call)
			if err == nil {
				err = response.Body.Close()
			}
			return err
		}
		testutil.RequireNoError(f, post("/"))
		for range receiveWindowBytes/bodySize + 1 {
			go func() { _ = post("/wait") }()
		}
		synctest.Wait()
		testutil.RequireNoError(f, post("/"))
	})
}
