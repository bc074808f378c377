package api

import (
	"cmp"
	"math"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.opentelemetry.io/otel/trace"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// MaxIdempotencyKeyBytes bounds an Idempotency-Key, without its quotes.
	MaxIdempotencyKeyBytes = 256

	// maxTracestateBytes is the length that W3C Trace Context asks to propagate.
	maxTracestateBytes = 512

	idempotencyKeyHeader = "Idempotency-Key"
	lastEventIDHeader    = "Last-Event-ID"
	// maxWaitHeader is the header in which llm-d's clients state their objective for the time to the first token.
	maxWaitHeader = "x-llm-d-slo-ttft-ms"
	// streamToolCallsHeader is a header because no field of OpenAI's APIs has that meaning, and every SDK can add one.
	streamToolCallsHeader = "Lengthwise-Stream-Tool-Calls"
)

var (
	quotedKeyPattern   = regexp.MustCompile(`^"([^"\\]|\\["\\])*"$`)
	traceparentPattern = regexp.MustCompile(`^00-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)
	keyUnescaper       = strings.NewReplacer(`\"`, `"`, `\\`, `\`)
)

// parseRetryHeaders refuses to resume without a key, which would splice a second generation onto the first.
func parseRetryHeaders(httpRequest *http.Request) (key string, resumeAfter int, err error) {
	if key, err = parseIdempotencyKey(httpRequest.Header); err != nil || IsFromStart(httpRequest) {
		return key, eventstream.FromStart, err
	}
	if resumeAfter, err = parseLastEventID(httpRequest.Header); err != nil || key != "" {
		return key, resumeAfter, err
	}
	return "", 0, openai.NewInvalidRequestError(idempotencyKeyHeader, "missing_idempotency_key",
		"Last-Event-ID needs an Idempotency-Key: the original key, or the request ID.")
}

// IsFromStart reports whether the Last-Event-ID of a POST is absent or precedes the first event, whose number is 0 in
// the Responses API and 1 in the others.
func IsFromStart(httpRequest *http.Request) bool {
	number, err := parseLastEventID(httpRequest.Header)
	return err == nil && (number == eventstream.FromStart || number == 0 && httpRequest.URL.Path != "/v1/responses")
}

// parseIdempotencyKey accepts a bare key or a structured-field string. It returns "" if the header is absent.
func parseIdempotencyKey(header http.Header) (string, error) {
	rejectKey := func(format string, arguments ...any) (string, error) {
		return "", openai.NewInvalidRequestError(idempotencyKeyHeader, "invalid_idempotency_key", format, arguments...)
	}
	values := header.Values(idempotencyKeyHeader)
	if len(values) == 0 {
		return "", nil
	}
	if len(values) > 1 {
		return rejectKey("The request has %d Idempotency-Key headers; expected one.", len(values))
	}
	key := values[0]
	if strings.HasPrefix(key, `"`) {
		if !quotedKeyPattern.MatchString(key) {
			return rejectKey("Idempotency-Key starts with a quote but is not a valid quoted string.")
		}
		key = keyUnescaper.Replace(key[1 : len(key)-1])
	}
	if key == "" || len(key) > MaxIdempotencyKeyBytes {
		return rejectKey("Idempotency-Key has %d bytes; expected 1 to %d.", len(key), MaxIdempotencyKeyBytes)
	}
	return key, nil
}

// parseRetryCount reads the header with which the official SDKs number their automatic retries.
func parseRetryCount(header http.Header) (retryCount int, isPresent bool) {
	text := header.Get("X-Stainless-Retry-Count")
	if text == "" {
		return 0, false
	}
	retryCount, err := strconv.Atoi(text)
	return retryCount, err == nil
}

// parseCallTimeout returns the timeout that an SDK has announced for its call, or 0. Python's SDKs announce that of a
// read, which for a call without a stream is the wait for the response.
func parseCallTimeout(header http.Header) time.Duration {
	const maxSeconds = 24 * 60 * 60
	text := cmp.Or(header.Get("X-Stainless-Read-Timeout"), header.Get("X-Stainless-Timeout"))
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && seconds > 0 && seconds <= maxSeconds {
		return time.Duration(seconds * float64(time.Second))
	}
	return 0
}

// parseMaxWait returns the time for which the client lets its request wait for a slot, or 0 if it states none.
// llm-d also reads the value 0 that way.
func parseMaxWait(header http.Header) (time.Duration, error) {
	const maxMilliseconds = 24 * 60 * 60 * 1000
	text := header.Get(maxWaitHeader)
	if text == "" {
		return 0, nil
	}
	if milliseconds, err := strconv.ParseFloat(text, 64); err == nil && milliseconds >= 0 {
		return time.Duration(math.Ceil(min(milliseconds, maxMilliseconds))) * time.Millisecond, nil
	}
	return 0, openai.NewInvalidRequestError(maxWaitHeader, "invalid_value",
		"Invalid value for '%s': expected a number of milliseconds, got %.64q.", maxWaitHeader, text)
}

// applyStreamToolCalls lets the header override the body's openai.TraitStreamedCalls.
func applyStreamToolCalls(header http.Header, spec *request.Spec) error {
	text := header.Get(streamToolCallsHeader)
	if text == "" {
		return nil
	}
	isStreamed, err := strconv.ParseBool(strings.ToLower(text))
	if err != nil {
		return openai.NewInvalidRequestError(streamToolCallsHeader, "invalid_value",
			"Invalid value for '%s': expected true or false, got %.64q.", streamToolCallsHeader, text)
	}
	if spec.Traits &^= uint32(openai.TraitStreamedCalls); isStreamed {
		spec.Traits |= uint32(openai.TraitStreamedCalls)
	}
	return nil
}

func parseLastEventID(header http.Header) (int, error) {
	return parseEventNumber(lastEventIDHeader, header.Get(lastEventIDHeader))
}

// parseEventNumber returns eventstream.FromStart for empty text and for -1.
func parseEventNumber(param, text string) (int, error) {
	if text == "" || text == "-1" {
		return eventstream.FromStart, nil
	}
	number, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, openai.NewInvalidRequestError(param, "invalid_event_id",
			"Invalid value for '%s': expected the number of a received event, got %.64q.", param, text)
	}
	return int(number), nil
}

// parseTraceparent returns "" for an invalid header, which W3C Trace Context says to ignore.
func parseTraceparent(header http.Header) string {
	traceparent := header.Get("Traceparent")
	if !traceparentPattern.MatchString(traceparent) {
		return ""
	}
	if fields := strings.Split(traceparent, "-"); strings.Trim(fields[1], "0") == "" || strings.Trim(fields[2], "0") == "" {
		return ""
	}
	return traceparent
}

// parseTracestate joins the Tracestate headers and drops whole entries from the end to fit. It returns "" for an invalid list.
func parseTracestate(header http.Header) string {
	state, _ := trace.ParseTraceState(strings.Join(header.Values("Tracestate"), ","))
	text := state.String()
	if len(text) > maxTracestateBytes {
		text = text[:max(0, strings.LastIndexByte(text[:maxTracestateBytes+1], ','))]
	}
	return text
}

// headerParsingFactor is how far past Limits.MaxHeaderBytes headers are still parsed. Past that limit the parser
// ends an HTTP/2 connection, with every other stream on it, so the limit that clients meet is checked afterwards.
const headerParsingFactor = 8

func countHeaderBytes(httpRequest *http.Request) int {
	byteCount := len(httpRequest.RequestURI)
	for name, values := range httpRequest.Header {
		for _, value := range values {
			byteCount += len(name) + len(": ") + len(value) + len("\r\n")
		}
	}
	return byteCount
}
