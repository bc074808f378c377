package multiplex

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"lengthwise/internal/testing/testutil"
)

const (
	testMaxStreams     = 100
	testMaxHandlers    = 150
	testSmallBodyBytes = 16 << 10
	testWriteTimeout   = 30 * time.Second
	testIdleTimeout    = 2 * time.Minute
)

// fixture is a Server and the client's end of one connection, in virtual time.
type fixture struct {
	*testing.T
	*http2.Framer
	server *Server
	socket net.Conn
	// ended is closed when ServeConnection has returned.
	ended chan struct{}

	mutex sync.Mutex
	// frames describes the frames that takeFrames has not returned.
	frames []string
}

func newFixture(t *testing.T, handler http.HandlerFunc) *fixture {
	return connectFixture(t, NewServer(Options{
		Handler: handler, MaxStreams: testMaxStreams, MaxHandlers: testMaxHandlers, MaxSmallBodyBytes: testSmallBodyBytes,
		MaxHeaderBytes: 4 << 10, PrefaceTimeout: 10 * time.Second,
		WriteTimeout: testWriteTimeout, IdleTimeout: testIdleTimeout, Logger: slog.New(slog.DiscardHandler),
	}))
}

func connectFixture(t *testing.T, server *Server) *fixture {
	serverSocket, socket := net.Pipe()
	f := &fixture{T: t, Framer: http2.NewFramer(socket, socket), socket: socket, ended: make(chan struct{})}
	f.server = server
	f.AllowIllegalWrites, f.ReadMetaHeaders = true, hpack.NewDecoder(headerTableBytes, nil)
	go func() {
		defer close(f.ended)
		f.server.ServeConnection(t.Context(), serverSocket, serverSocket)
	}()
	t.Cleanup(func() { <-f.ended })
	return f
}

func (f *fixture) sendPreface() {
	_, err := io.WriteString(f.socket, http2.ClientPreface)
	testutil.RequireNoError(f, err)
	testutil.RequireNoError(f, f.WriteSettings())
}

// runWithFrames runs test after the exchange of settings.
func runWithFrames(t *testing.T, handler http.HandlerFunc, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		test(newFixture(t, handler).exchangeSettings())
	})
}

func (f *fixture) exchangeSettings() *fixture {
	go f.collectFrames()
	f.sendPreface()
	f.expectFrames("SETTINGS 0, WINDOW_UPDATE 0 983041, SETTINGS 0")
	return f
}

// runWithClient runs test with net/http's client, which gives each stream and the connection windowBytes of credit.
func runWithClient(t *testing.T, windowBytes int, handler http.HandlerFunc, test func(*fixture, *http.Client)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, handler)
		transport := &http.Transport{
			Protocols: new(http.Protocols), MaxConnsPerHost: 1,
			HTTP2: &http.HTTP2Config{
				MaxReceiveBufferPerConnection: windowBytes, MaxReceiveBufferPerStream: windowBytes,
			},
			DialContext: func(context.Context, string, string) (net.Conn, error) { return f.socket, nil },
		}
		transport.Protocols.SetUnencryptedHTTP2(true)
		test(f, &http.Client{Transport: transport})
	})
}

func (f *fixture) collectFrames() {
	for {
		frame, err := f.ReadFrame()
		if err != nil {
			return
		}
		header := frame.Header()
		f.mutex.Lock()
		f.frames = append(f.frames, fmt.Sprint(header.Type, " ", header.StreamID, describePayload(frame)))
		f.mutex.Unlock()
	}
}

func describePayload(frame http2.Frame) string {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return " " + frame.PseudoValue("status")
	case *http2.DataFrame:
		if frame.StreamEnded() {
			return " end"
		}
		return fmt.Sprint(" ", len(frame.Data()))
	case *http2.WindowUpdateFrame:
		return fmt.Sprint(" ", frame.Increment)
	case *http2.RSTStreamFrame:
		return " " + frame.ErrCode.String()
	case *http2.GoAwayFrame:
		return fmt.Sprint(" ", frame.LastStreamID, " ", frame.ErrCode)
	default:
		return ""
	}
}

// takeFrames returns what has arrived once every goroutine is blocked. It does not advance the time.
func (f *fixture) takeFrames() string {
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	defer func() { f.frames = nil }()
	return strings.Join(f.frames, ", ")
}

func (f *fixture) expectFrames(expected string) {
	f.Helper()
	testutil.ExpectEqual(f, "frames", expected, f.takeFrames())
}

func (f *fixture) expectEnded(expected bool) {
	f.Helper()
	synctest.Wait()
	select {
	case <-f.ended:
		testutil.ExpectEqual(f, "connection has ended", expected, true)
	default:
		testutil.ExpectEqual(f, "connection has ended", expected, false)
	}
}

// sendHeaders sends fields of the form "name value".
func (f *fixture) sendHeaders(streamID uint32, endsStream bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		name, value, _ := strings.Cut(field, " ")
		testutil.RequireNoError(f, encoder.WriteField(hpack.HeaderField{Name: name, Value: value, Sensitive: true}))
	}
	testutil.RequireNoError(f, f.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndStream: endsStream, EndHeaders: true,
	}))
}

func (f *fixture) sendGet(streamID uint32, fields ...string) {
	f.sendHeaders(streamID, true, append([]string{":method GET", ":scheme http", ":path /"}, fields...)...)
}

func (f *fixture) sendPost(streamID uint32, fields ...string) {
	f.sendHeaders(streamID, false, append([]string{":method POST", ":scheme http", ":path /"}, fields...)...)
}

// sendBody sends byteCount bytes, which must be a multiple of maxFrameBytes.
func (f *fixture) sendBody(streamID uint32, byteCount int) {
	for range byteCount / maxFrameBytes {
		testutil.RequireNoError(f, f.WriteData(streamID, false, make([]byte, maxFrameBytes)))
	}
}

func waitForCancellation(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() }
