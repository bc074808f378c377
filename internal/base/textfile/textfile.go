// Package textfile opens users' text files, plain or gzip, as streams of UTF-8.
package textfile

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Open detects gzip from the content. It removes a byte order mark, and decodes UTF-16 that has one.
func Open(path string) (io.ReadCloser, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	buffered := bufio.NewReader(file)
	var reader io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		if reader, err = gzip.NewReader(buffered); err != nil {
			return nil, errors.Join(fmt.Errorf("decompress %s: %w", path, err), file.Close())
		}
	}
	return struct {
		io.Reader
		io.Closer
	}{transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), file}, nil
}
