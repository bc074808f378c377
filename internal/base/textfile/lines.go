package textfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
)

// MaxLineBytes bounds one line of ReadLines.
const MaxLineBytes = 16 << 20

// ReadLines calls visit for each line that is not blank, without its surrounding white space. The line is valid
// only during the call. isTerminated is false for a last line without a line feed. Errors name the file and the line.
func ReadLines(ctx context.Context, path string, visit func(line []byte, isTerminated bool) error) error {
	file, err := Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	scanner, isTerminated := bufio.NewScanner(file), false
	scanner.Buffer(nil, MaxLineBytes)
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		byteCount, line, err := bufio.ScanLines(data, isAtEnd)
		isTerminated = byteCount > 0 && data[byteCount-1] == '\n'
		return byteCount, line, err
	})
	lineNumber := 1
	for ; ctx.Err() == nil && scanner.Scan(); lineNumber++ {
		if line := bytes.TrimSpace(scanner.Bytes()); len(line) > 0 {
			if err := visit(line, isTerminated); err != nil {
				return fmt.Errorf("%s:%d: %w", path, lineNumber, cmp.Or(scanner.Err(), err))
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s:%d: the line exceeds the limit of %d bytes", path, lineNumber, MaxLineBytes)
	}
	if err := cmp.Or(ctx.Err(), scanner.Err()); err != nil {
		return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
	}
	return nil
}
