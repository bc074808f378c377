package openai

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// Values of Error.Type.
const (
	TypeInvalidRequest = "invalid_request_error"
	TypeAuthentication = "authentication_error"
	TypeRateLimit      = "rate_limit_error"
	TypeServer         = "server_error"
)

// CodeCancelled is the Error.Code of a request that was cancelled or abandoned.
const CodeCancelled = "cancelled"

// CodeContextExceeded is the Error.Code of a request that does not fit into the model's context, on every engine.
const CodeContextExceeded = "context_length_exceeded"

const maxErrorFieldBytes = 4096

// Error is an OpenAI error object and its HTTP status.
type Error struct {
	Status  int
	Type    string
	Code    string
	Message string
	// Param names the request field at fault, if any.
	Param string
}

// NewInvalidRequestError returns a 400 error about the request field param.
func NewInvalidRequestError(param, code, format string, arguments ...any) *Error {
	return &Error{
		Status: http.StatusBadRequest, Type: TypeInvalidRequest, Code: code, Param: param,
		Message: fmt.Sprintf(format, arguments...),
	}
}

// ConvertFailure returns the error object of a stored failure.
func ConvertFailure(failure *request.Failure) *Error {
	return &Error{
		Status: int(failure.HttpStatus), Type: failure.Type, Code: failure.Code,
		Message: failure.Message, Param: failure.Param,
	}
}

// IsRejection reports whether failure, which may be nil, is a server's refusal of the request's content.
func IsRejection(failure *request.Failure) bool {
	status := failure.GetHttpStatus()
	return status >= http.StatusBadRequest && status < http.StatusInternalServerError && failure.Code != CodeCancelled
}

// ParseError interprets a server's error body or error frame: a nested or flat
// error object, a string, or plain text. With status 0, as inside a stream, the
// status comes from the object's code or type and defaults to 500.
func ParseError(status int, body []byte) *Error {
	object := gjson.ParseBytes(body)
	if nested := object.Get("error"); nested.IsObject() {
		object = nested
	}
	code, errorType := object.Get("code"), cmp.Or(object.Get("type").Str, object.Get("error_type").Str)
	if status == 0 {
		status = inferStatus(code, errorType)
	}
	defaultType := TypeServer
	if status < http.StatusInternalServerError {
		defaultType = TypeInvalidRequest
	}
	message := cmp.Or(object.Get("message").Str, object.Get("error").Str, object.Get("detail").String(),
		strings.TrimSpace(string(body)), http.StatusText(status))
	return &Error{
		Status:  status,
		Type:    truncateText(cmp.Or(errorType, defaultType), maxErrorFieldBytes),
		Code:    truncateText(code.Str, maxErrorFieldBytes),
		Message: truncateText(message, maxErrorFieldBytes),
		Param:   truncateText(object.Get("param").Str, maxErrorFieldBytes),
	}
}

func inferStatus(code gjson.Result, errorType string) int {
	switch status := int(code.Int()); {
	case status >= 400 && status <= 599:
		return status
	case errorType == TypeInvalidRequest:
		return http.StatusBadRequest
	case errorType == TypeRateLimit, strings.HasPrefix(errorType, "overloaded"), code.Str == "rate_limit_exceeded":
		return http.StatusTooManyRequests
	default:
		return http.StatusInternalServerError
	}
}

// truncateText returns at most maxBytes of text, as valid UTF-8.
func truncateText(text string, maxBytes int) string {
	return strings.Clone(strings.ToValidUTF8(text[:min(len(text), maxBytes)], ""))
}

func (err *Error) Error() string { return err.Message }

// BuildFailure returns the stored form of the error.
func (err *Error) BuildFailure() *request.Failure {
	return &request.Failure{
		HttpStatus: uint32(err.Status), Type: err.Type, Code: err.Code, Message: err.Message, Param: err.Param,
	}
}

// MarshalJSON encodes the error object. An empty Param or Code becomes null.
func (err *Error) MarshalJSON() ([]byte, error) {
	convertToNullable := func(text string) *string {
		if text == "" {
			return nil
		}
		return &text
	}
	return json.Marshal(struct {
		Message string  `json:"message"`
		Type    string  `json:"type"`
		Param   *string `json:"param"`
		Code    *string `json:"code"`
	}{err.Message, err.Type, convertToNullable(err.Param), convertToNullable(err.Code)})
}

// EncodeBody returns the response body or SSE data `{"error":{...}}`.
func (err *Error) EncodeBody() []byte {
	object, _ := err.MarshalJSON() // Strings always encode.
	return fmt.Appendf(nil, `{"error":%s}`, object)
}
