package api

import (
	"bytes"

	"golang.org/x/net/http/httpguts"

	"lengthwise/internal/api/directory"
)

// requestHead is what screenRequests needs from the request line and headers of a submission. Its slices share memory
// with the request.
type requestHead struct {
	route *screenedRoute
	// size is the length of the request line and the headers, and bodySize the Content-Length.
	size, bodySize                        int
	authorization, apiKey, idempotencyKey []byte
	isResumption                          bool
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

// scanHead does not allocate. It accepts only the strictest form of HTTP/1.1, so that it cannot disagree with net/http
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
	var host, length []byte
	for {
		if line, rest, isComplete = bytes.Cut(rest, []byte("\n")); !isComplete {
			return head, headPartial
		}
		if string(line) == "\r" {
			break
		}
		var nameBuffer [64]byte
		name, value, isValid := splitHeaderLine(line, nameBuffer[:0])
		var field *[]byte
		switch string(name) {
		case "host":
			field = &host
		case "content-length":
			field = &length
		case "authorization":
			field = &head.authorization
		case "x-api-key":
			field = &head.apiKey
		case "idempotency-key":
			field = &head.idempotencyKey
			isValid = len(value) > 0 && len(value) <= MaxIdempotencyKeyBytes && value[0] != '"'
		case "last-event-id":
			head.isResumption, isValid = true, false
		case "connection":
			isValid = bytes.EqualFold(value, []byte("keep-alive")) || string(value) == directory.InterimOption
		case "transfer-encoding", "content-encoding", "expect", "upgrade", "origin", "sec-fetch-site":
			isValid = false
		}
		if !isValid || field != nil && *field != nil {
			return head, headOther
		}
		if field != nil {
			*field = value
		}
	}
	head.size = len(data) - len(rest)
	for _, digit := range length {
		if head.bodySize = 10*head.bodySize + int(digit-'0'); digit-'0' > 9 || head.bodySize > maxScreenedBytes {
			return head, headOther
		}
	}
	if len(host) == 0 || head.bodySize == 0 {
		return head, headOther
	}
	return head, headOrdinary
}

// splitHeaderLine appends the name in lower case to nameBuffer. line ends before its "\n". A valid value is not nil.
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
	if value = bytes.Trim(value, " "); value == nil {
		value = []byte{}
	}
	return nameBuffer, value, true
}
