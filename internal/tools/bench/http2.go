package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"
)

// newHTTP2Transport speaks only HTTP/2: negotiated over TLS, and by prior knowledge without it.
func (target *target) newHTTP2Transport(silenceTimeout time.Duration) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols: &protocols, TLSClientConfig: target.tlsConfig, TLSHandshakeTimeout: connectTimeout, DisableCompression: true,
		// The pings remove a silent connection from the pool, after its streams have timed out.
		HTTP2: &http.HTTP2Config{SendPingTimeout: silenceTimeout, PingTimeout: connectTimeout},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, connectTimeout)
			defer cancel()
			socket, err := target.dial(ctx, network, address)
			if err != nil || target.scheme != "http" {
				return socket, err
			}
			return newWindowUpdateBatcher(socket), nil
		},
	}
}

// http2Call is one stream of a shared connection, and the body of its response.
type http2Call struct {
	transport *http.Transport
	request   *http.Request
	cancel    context.CancelCauseFunc
	body      io.ReadCloser
	// silenceTimer runs only while the client waits for the target. It is nil if silenceTimeout is 0.
	silenceTimer   *time.Timer
	silenceTimeout time.Duration
	lastReadTime   time.Time
}

func (target *target) prepareHTTP2Call(ctx context.Context, request httpRequest) (call, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	url := target.scheme + "://" + target.host + target.pathPrefix + request.path
	prepared, err := http.NewRequestWithContext(ctx, request.method, url, bytes.NewReader(request.body))
	if err != nil {
		cancel(err)
		return nil, err
	}
	prepared.Header = request.header
	transport := target.http2Transports[rand.IntN(len(target.http2Transports))]
	return &http2Call{transport: transport, request: prepared, cancel: cancel}, nil
}

func (call *http2Call) send(silenceTimeout time.Duration) (*response, error) {
	if call.silenceTimeout = silenceTimeout; silenceTimeout > 0 {
		call.silenceTimer = time.AfterFunc(silenceTimeout, func() { call.cancel(fmt.Errorf("stream was silent for %s", silenceTimeout)) })
		defer call.silenceTimer.Stop()
	}
	received, err := call.transport.RoundTrip(call.request) //nolint:bodyclose // release closes it.
	if err != nil {
		return nil, err
	}
	call.body = received.Body
	return &response{statusCode: received.StatusCode, header: received.Header, body: call}, nil
}

func (call *http2Call) release() {
	if call.body != nil {
		call.body.Close()
	}
	call.cancel(nil)
}

func (call *http2Call) Read(buffer []byte) (int, error) {
	if call.silenceTimer != nil {
		call.silenceTimer.Reset(call.silenceTimeout)
		defer call.silenceTimer.Stop()
	}
	byteCount, err := call.body.Read(buffer)
	call.lastReadTime = time.Now()
	return byteCount, err
}

func (call *http2Call) getLastReadTime() time.Time { return call.lastReadTime }
func (*http2Call) restartSilenceTimeout()          {}

// setPollInterval does nothing, because one read of the connection already serves many streams.
func (*http2Call) setPollInterval(time.Duration) {}
