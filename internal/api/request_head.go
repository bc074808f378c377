package api

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2/hpack"

	"lengthwise/internal/api/directory"
)

// requestHead is what an early refusal needs from the request line and headers of a submission.
type requestHead struct {
	route *screenedRoute
	// size is the length of the request line and the headers in HTTP/1.1.
	size int
	// The headers are empty if they are absent. bodySize is the Content-Length.
	bodySize                                         int
	authorization, apiKey, idempotencyKey, clusterID string
	hasHost, isResumption, isFromExposedProxy        bool
}

// addField returns false if only the handler can interpret the field, whose name is in lower case.
func addField[Text string | []byte](head *requestHead, name, value Text) bool {
	var field *string
	switch string(name) {
	case "host", ":authority":
		isRepeated := head.hasHost
		head.hasHost = true
		return !isRepeated && len(value) > 0
	case "content-length":
		size, err := strconv.ParseUint(string(value), 10, 31)
		isRepeated := head.bodySize > 0
		head.bodySize = int(size)
		return !isRepeated && err == nil && size > 0 && size <= maxScreenedBytes
	case "authorization":
		field = &head.authorization
	case "x-api-key":
		field = &head.apiKey
	case "idempotency-key":
		if field = &head.idempotencyKey; len(value) > MaxIdempotencyKeyBytes || len(value) > 0 && value[0] == '"' {
			return false
		}
	case "lengthwise-cluster":
		field = &head.clusterID
	case "lengthwise-exposed":
		head.isFromExposedProxy = true
	case "last-event-id":
		head.isResumption = true
		return false
	case "connection":
		return strings.EqualFold(string(value), "keep-alive") || string(value) == directory.InterimOption
	case "transfer-encoding", "content-encoding", "expect", "upgrade", "origin", "sec-fetch-site":
		return false
	}
	if field == nil {
		return true
	}
	if *field != "" || len(value) == 0 {
		return false
	}
	*field = string(value)
	return true
}

// scanFields is scanHead for the header block of an HTTP/2 request.
func scanFields(fields []hpack.HeaderField, maxHeaderBytes int) (head requestHead, isOrdinary bool) {
	isOrdinary = true
	var method, path string
	for _, field := range fields {
		switch maxHeaderBytes -= int(field.Size()); field.Name {
		case ":method":
			method = field.Value
		case ":path":
			path = field.Value
		default:
			isPadded := strings.TrimSpace(field.Value) != field.Value
			isOrdinary = addField(&head, field.Name, field.Value) && isOrdinary && !isPadded
		}
	}
	for index := range screenedRoutes {
		if route := &screenedRoutes[index]; method == http.MethodPost && path == route.path {
			head.route = route
		}
	}
	return head, isOrdinary && head.route != nil && head.bodySize > 0 && maxHeaderBytes >= 0
}

// headState is the result of scanHead.
type headState int

const (
	// headPartial may become headOrdinary with more data.
	headPartial headState = iota
	// headOrdinary is a submission that net/http and the handler would pass to the gate with the same framing.
	headOrdinary
	// headOther is everything else, valid or not. Only net/http decides about it.
	headOther
)

// scanHead accepts only the strictest form of HTTP/1.1, so that it cannot disagree with net/http
// or with a proxy about the end of a request.
func scanHead(data []byte) (head requestHead, state headState) {
	line, rest, isComplete := bytes.Cut(data, []byte("\n"))
	for index := range screenedRoutes {
		route := &screenedRoutes[index]
		if len(line) <= len(route.requestLine) && string(line) == route.requestLine[:len(line)] {
			if !isComplete {
				return head, headPartial
			} else if len(line) == len(route.requestLine) {
				head.route = route
			}
		}
	}
	if head.route == nil {
		return head, headOther
	}
	for {
		if line, rest, isComplete = bytes.Cut(rest, []byte("\n")); !isComplete {
			return head, headPartial
		}
		if string(line) == "\r" {
			break
		}
		var nameBuffer [64]byte
		name, value, isValid := splitHeaderLine(line, nameBuffer[:0])
		if !isValid || !addField(&head, name, value) {
			return head, headOther
		}
	}
	if head.size = len(data) - len(rest); !head.hasHost || head.bodySize == 0 {
		return head, headOther
	}
	return head, headOrdinary
}

// splitHeaderLine appends the name in lower case to nameBuffer. line ends before its "\n".
func splitHeaderLine(line, nameBuffer []byte) (name, value []byte, isValid bool) {
	line, hasReturn := bytes.CutSuffix(line, []byte("\r"))
	colonIndex := bytes.IndexByte(line, ':')
	if !hasReturn || colonIndex < 1 {
		return nil, nil, false
	}
	for _, character := range line[:colonIndex] {
		if !httpguts.IsTokenRune(rune(character)) {
			return nil, nil, false
		}
		if 'A' <= character && character <= 'Z' {
			character += 'a' - 'A'
		}
		nameBuffer = append(nameBuffer, character)
	}
	value = line[colonIndex+1:]
	for _, character := range value {
		if character < ' ' || character > '~' {
			return nil, nil, false
		}
	}
	return nameBuffer, bytes.Trim(value, " "), true
}
