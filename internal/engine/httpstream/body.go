package httpstream

import (
	"errors"
	"io"
	"math"
)

// ConsumeBody passes each fragment of the body to consume, on the caller's goroutine. It returns nil at the body's end,
// and otherwise the first error of consume or of the connection.
func (response *Response) ConsumeBody(consume func(fragment []byte) error) (err error) {
	for err == nil {
		err = response.readFragments(consume)
	}
	body := &response.body
	switch endsWithConnection := !body.chunked && body.remaining > math.MaxInt64/2; {
	case !errors.Is(err, io.EOF):
		return err
	case body.isComplete() || endsWithConnection:
		return nil
	default:
		return io.ErrUnexpectedEOF
	}
}
