package batch

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/tidwall/gjson"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"lengthwise/internal/openai"
)

const (
	maxCustomIDBytes = 512
	utf8Mark         = "\ufeff"
	// blankCharacters may surround a line's JSON. Concatenated files have byte order marks within.
	blankCharacters = " \t\r\n" + utf8Mark
)

// InputError names a line that makes an input file unusable. Line is 0 for the whole file.
type InputError struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Param   string `json:"param,omitempty"`
	Line    int    `json:"line,omitempty"`
}

func (err *InputError) Error() string { return err.Message }

func newInputError(code, param, format string, arguments ...any) *InputError {
	return &InputError{Code: code, Param: param, Message: fmt.Sprintf(format, arguments...)}
}

// Line locates a line that is not blank in the stored file.
type Line struct {
	// Index counts such lines from 0, and Number all lines from 1.
	Index, Number int32
	Offset, Size  int32
}

// Encoding is the byte order mark of a file. It is empty or utf8Mark for UTF-8.
type Encoding string

func detectEncoding(start []byte) Encoding {
	for _, mark := range []string{utf8Mark, "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(start, []byte(mark)) {
			return Encoding(mark)
		}
	}
	return ""
}

func (encoding Encoding) isUTF16() bool { return len(encoding) == 2 }

func newDecoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// measure returns the stored size of decoded text.
func (encoding Encoding) measure(text []byte) (byteCount int) {
	if !encoding.isUTF16() {
		return len(text)
	}
	for _, character := range string(text) {
		byteCount += 2 * utf16.RuneLen(character)
	}
	return byteCount
}

// DecodeLine returns the text of the bytes that a Line locates.
func (encoding Encoding) DecodeLine(stored []byte) []byte {
	if encoding.isUTF16() {
		// The decoder replaces what is invalid, and returns no error.
		stored, _, _ = transform.Bytes(newDecoder(), append([]byte(encoding), stored...))
	}
	return bytes.Trim(stored, blankCharacters)
}

// splitLines is a bufio.SplitFunc whose tokens include their LF, CRLF or CR.
func splitLines(data []byte, isAtEnd bool) (int, []byte, error) {
	end := bytes.IndexByte(data, '\n') + 1
	beforeEnd := data
	if end > 0 {
		beforeEnd = data[:end-1]
	}
	switch index := bytes.IndexByte(beforeEnd, '\r'); {
	case index >= 0 && index+1 < len(beforeEnd):
		end = index + 1
	case end == 0 && isAtEnd:
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// scanLines calls visit for each line that is not blank, until it returns false. text is valid only during the call.
// The error is that of input, or an *InputError.
func scanLines(input io.Reader, maxLineBytes int, visit func(line Line, text []byte) bool) (Encoding, error) {
	buffered := bufio.NewReader(input)
	start, err := buffered.Peek(len(utf8Mark))
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	encoding := detectEncoding(start)
	scanner := bufio.NewScanner(transform.NewReader(buffered, newDecoder()))
	scanner.Buffer(make([]byte, min(64<<10, maxLineBytes)), maxLineBytes)
	scanner.Split(newSplitter())
	line := Line{Number: 1, Offset: int32(len(encoding))}
	for ; scanner.Scan() && scanner.Err() == nil; line.Number, line.Offset = line.Number+1, line.Offset+line.Size {
		line.Size = int32(encoding.measure(scanner.Bytes()))
		if text := bytes.Trim(scanner.Bytes(), blankCharacters); len(text) > 0 {
			if !visit(line, text) {
				return encoding, nil
			}
			line.Index++
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		failure := newInputError("line_too_long", "", "The line exceeds the limit of %d bytes.", maxLineBytes)
		failure.Line = int(line.Number)
		return encoding, failure
	}
	return encoding, scanner.Err()
}

// newSplitter returns splitLines without its repeated search of a long line, which arrives in many reads.
func newSplitter() bufio.SplitFunc {
	searchedCount := 0
	return func(data []byte, isAtEnd bool) (int, []byte, error) {
		skipped := max(searchedCount-1, 0) // The last byte may be a CR.
		end, _, _ := splitLines(data[skipped:], isAtEnd)
		if end == 0 {
			searchedCount = len(data)
			return 0, nil, nil
		}
		searchedCount = 0
		return skipped + end, data[:skipped+end], nil
	}
}

// ErrTooManyLines is the error of the writer of LimitLineCount.
var ErrTooManyLines = errors.New("too many lines")

// LimitLineCount returns a writer that takes a stored file, keeps nothing of it, and fails at the first line past
// MaxLineCount.
func LimitLineCount() io.Writer { return transform.NewWriter(&lineCounter{}, newDecoder()) }

type lineCounter struct {
	lineCount int
	isInLine  bool
}

func (counter *lineCounter) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		if !counter.isInLine {
			if rest = bytes.TrimLeft(rest, blankCharacters); len(rest) == 0 {
				break
			}
			if counter.lineCount++; counter.lineCount > MaxLineCount {
				return 0, ErrTooManyLines
			}
		}
		end := bytes.IndexAny(rest, "\r\n")
		if counter.isInLine = end < 0; counter.isInLine {
			break
		}
		rest = rest[end:]
	}
	return len(text), nil
}

// Call is the content of a line.
type Call struct {
	CustomID string
	Body     []byte
}

// ParseCall checks the text of a line, apart from the fields of its body. Its result does not refer to text.
func ParseCall(text []byte, endpoint string) (Call, *InputError) {
	const fileFormat = "Expected JSON Lines in UTF-8, or in UTF-16 with a byte order mark, with one request on each line."
	if !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return Call{}, newInputError("invalid_encoding", "", "The line is not valid UTF-8 text. %s", fileFormat)
	}
	if _, err := openai.ValidateJSON(text); err != nil {
		if apiError, ok := errors.AsType[*openai.Error](err); ok {
			err = errors.New(strings.NewReplacer("The request body", "The line").Replace(apiError.Message))
		}
		return Call{}, newInputError("invalid_json_line", "", "%s %s", err, fileFormat)
	}
	fields := gjson.ParseBytes(text).Map()
	customID, method, url, body := fields["custom_id"], fields["method"], fields["url"], fields["body"]
	switch {
	case customID.Str == "" || len(customID.Str) > maxCustomIDBytes:
		return Call{}, newFieldError("custom_id", customID, fmt.Sprintf("a string of 1 to %d bytes", maxCustomIDBytes))
	case method.Exists() && !strings.EqualFold(method.Str, "POST"):
		return Call{}, newFieldError("method", method, `"POST"`)
	case url.Exists() && url.Str != endpoint:
		return Call{}, newFieldError("url", url, fmt.Sprintf("the batch's endpoint %q", endpoint))
	case !body.IsObject():
		return Call{}, newFieldError("body", body, "an object")
	}
	return Call{CustomID: strings.Clone(customID.Str), Body: []byte(body.Raw)}, nil
}

// newFieldError quotes no value, because that could be a prompt, and a batch's state is not erased.
func newFieldError(name string, value gjson.Result, expectation string) *InputError {
	if !value.Exists() {
		return newInputError("missing_required_parameter", name, "The line has no '%s'; expected %s.", name, expectation)
	}
	return newInputError("invalid_value", name, "Invalid value for '%s': expected %s.", name, expectation)
}
