package workload

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"io"
	"os"
)

// readTextFile returns the content of a plain or gzip file without its byte order mark.
func readTextFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	var reader io.Reader = buffered
	if magic, _ := buffered.Peek(2); string(magic) == "\x1f\x8b" {
		if reader, err = gzip.NewReader(buffered); err != nil {
			return nil, err
		}
	}
	content, err := io.ReadAll(reader)
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}
