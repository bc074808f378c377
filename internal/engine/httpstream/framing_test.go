package httpstream

import (
	"bytes"
	"io"
	"net/http/httputil"
	"slices"
	"testing"

	"lengthwise/internal/testing/testutil"
)

// FuzzBodyDecoder compares the decoder, fed in fragments, with net/http's.
func FuzzBodyDecoder(f *testing.F) {
	for _, body := range []string{"3\r\nabc\r\nA;x=y\r\n0123456789\r\n0\r\nTrailer: 1\r\n\r\n", "1\r\nab\r\n", "fffffffffffffffff\r\n", "\r\n", "g\r\n"} {
		f.Add([]byte(body), uint8(0))
		f.Add([]byte(body), uint8(6))
	}
	f.Fuzz(func(t *testing.T, body []byte, fragmentSize uint8) {
		decoder := newBodyDecoder(true, -1)
		var actual, fragment []byte
		var err error
		for input := range slices.Chunk(body, int(fragmentSize)+1) {
			for err == nil && len(input) > 0 && !decoder.isComplete() {
				fragment, input, err = decoder.decodeFragment(input)
				actual = append(actual, fragment...)
			}
		}
		if expected, referenceError := io.ReadAll(httputil.NewChunkedReader(bytes.NewReader(body))); referenceError == nil {
			testutil.ExpectEqual(t, "error", nil, err)
			testutil.ExpectEqual(t, "body", string(expected), string(actual))
		}
	})
}
