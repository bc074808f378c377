package bench

import (
	"context"
	"io"
	"net/http"
	"time"
)

// httpRequest is a request to a target. path is relative to its base URL.
type httpRequest struct {
	method, path string
	header       http.Header
	body         []byte
}

// call is one request that is ready to be sent without further work.
type call interface {
	// send returns once the response headers have arrived. A silenceTimeout of 0 means none.
	send(silenceTimeout time.Duration) (*response, error)
	// release ends the call, also in the middle of its response.
	release()
}

// response is an HTTP response whose body has not been read.
type response struct {
	statusCode int
	header     http.Header
	body       responseBody
}

type responseBody interface {
	io.Reader
	// getLastReadTime returns when the bytes of the last Read came from the network.
	getLastReadTime() time.Time
	// restartSilenceTimeout follows a period in which the client did not read.
	restartSilenceTimeout()
	// setPollInterval permits reads to be that late, if it saves CPU. 0 asks for every byte at once.
	setPollInterval(interval time.Duration)
}

func (response *response) readBody() ([]byte, error) {
	const maxBodySize = 64 << 20
	return io.ReadAll(io.LimitReader(response.body, maxBodySize))
}

// prepareCall returns a call that is aborted if ctx ends before its release.
func (target *target) prepareCall(ctx context.Context, request httpRequest) (call, error) {
	header := target.commonHeader.Clone()
	for name, values := range request.header {
		header[name] = values
	}
	if request.header = header; len(request.body) > 0 {
		header.Set("Content-Type", "application/json")
	}
	if len(target.http2Transports) > 0 {
		return target.prepareHTTP2Call(ctx, request)
	}
	message := target.encodeRequest(request)
	connection, err := target.acquireConnection(ctx)
	return &http1Call{target: target, connection: connection, message: message}, err
}
