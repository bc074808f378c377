package admin

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/request"
)

// Error is a failed call. It is sent as {"error": {"message": ...}}.
type Error struct {
	Status  int    `json:"-"`
	Message string `json:"message"`
}

func (err *Error) Error() string { return err.Message }

type errorBody struct {
	Error *Error `json:"error"`
}

func newError(status int, format string, arguments ...any) *Error {
	return &Error{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

func findErrorStatus(err error) int {
	if known, ok := errors.AsType[*Error](err); ok {
		return known.Status
	}
	switch {
	case errors.Is(err, settings.ErrInvalidChange):
		return http.StatusBadRequest
	case errors.Is(err, request.ErrNotFound):
		return http.StatusNotFound
	case errors.Is(err, request.ErrExpired):
		return http.StatusGone
	case errors.Is(err, replication.ErrInvalidMembership):
		return http.StatusConflict
	case errors.Is(err, request.ErrUnavailable), errors.Is(err, replication.ErrClosed):
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

func writeError(writer http.ResponseWriter, err error) {
	status := findErrorStatus(err)
	if status == http.StatusUnauthorized {
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(writer, status, errorBody{&Error{Message: err.Error()}})
}

func writeJSON[Body any](writer http.ResponseWriter, status int, body Body) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(body) // A failed write means that the client is gone.
}

// decodeBody refuses unknown fields, so that a misspelled change is not silently ignored.
func decodeBody[Body any](call *http.Request) (body Body, err error) {
	data, err := io.ReadAll(call.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return body, newError(http.StatusRequestEntityTooLarge, "the request body exceeds %d bytes", maxBodyBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err == nil {
		err = decoder.Decode(&body)
	}
	if err == nil && decoder.More() {
		err = errors.New("expected one value, found more data")
	}
	if err != nil {
		return body, newError(http.StatusBadRequest, "invalid JSON body: %v", err)
	}
	return body, nil
}

// serveJSON adapts a function that returns the response body.
func serveJSON[Body any](handle func(*http.Request) (Body, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, call *http.Request) {
		body, err := handle(call)
		if err != nil {
			writeError(writer, err)
			return
		}
		writeJSON(writer, http.StatusOK, body)
	}
}
