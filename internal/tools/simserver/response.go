package simserver

import (
	"cmp"
	"net"
	"net/http"
)

// sendStreamHeaders does nothing for a non-streaming request or after the first call.
func (a *attempt) sendStreamHeaders() {
	if a.job.stream {
		a.writer.Header().Set("Content-Type", "text/event-stream")
		_ = a.controller.Flush() // An error recurs at the first token.
	}
}

// writeBuffer moves the encoded bytes to the connection's buffer. An error recurs at the next flush.
func (a *attempt) writeBuffer() {
	_, _ = a.writer.Write(a.encoder.buffer)
	a.encoder.buffer = a.encoder.buffer[:0]
}

// finishStream leaves the flush to net/http, which sends the end of the body in the same write.
func (a *attempt) finishStream() {
	a.encoder.appendChunks(a.choices)
	a.encoder.appendStreamEnd()
	a.writeBuffer()
}

// cutResponse ends the response early, as cutMode says.
func (a *attempt) cutResponse() {
	switch a.cutMode {
	case CutEndBody:
	case CutErrorFrame:
		a.encoder.appendErrorFrame(http.StatusInternalServerError, "injected mid-stream error")
		a.writeBuffer()
	case CutAbort:
		for index := range a.choices {
			a.choices[index].finishReason = cmp.Or(a.choices[index].finishReason, "abort")
		}
		a.finishStream()
	case CutReset:
		connection, _, err := a.controller.Hijack()
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
			_ = tcpConnection.SetLinger(0) // On failure the connection closes without a reset.
		}
		connection.Close()
	default:
		panic(http.ErrAbortHandler)
	}
}
