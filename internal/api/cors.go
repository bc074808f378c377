package api

import (
	"net/http"
	"slices"
)

// AnyOrigin in Options.AllowedOrigins admits every web page that has an API key.
const AnyOrigin = "*"

const exposedHeaders = "X-Request-Id, Request-Id, Retry-After, Retry-After-Ms, X-Should-Retry"

// isOriginListed reports whether the call's Origin is listed by name.
func (call *call) isOriginListed() bool {
	origin := call.request.Header.Get("Origin")
	return origin != AnyOrigin && slices.Contains(call.server.options.AllowedOrigins, origin)
}

// applyCORS lets a page of an allowed origin read the response. It reports whether the call is a preflight request.
func (call *call) applyCORS() (isPreflight bool) {
	origin := call.request.Header.Get("Origin")
	if origin == "" {
		return false
	}
	header := call.writer.Header()
	header.Set("Vary", "Origin")
	if call.isOriginListed() || slices.Contains(call.server.options.AllowedOrigins, AnyOrigin) {
		header.Set("Access-Control-Allow-Origin", origin)
		header.Set("Access-Control-Expose-Headers", exposedHeaders)
	}
	return call.request.Method == http.MethodOptions && call.request.Header.Get("Access-Control-Request-Method") != ""
}

func answerPreflight(call *call) error {
	header := call.writer.Header()
	if header.Get("Access-Control-Allow-Origin") == "" {
		return newError(http.StatusForbidden, "origin_not_allowed", "The origin %.256q is not in cors.origins.",
			call.request.Header.Get("Origin"))
	}
	header.Set("Access-Control-Allow-Methods", "GET, POST, DELETE")
	header.Set("Access-Control-Allow-Headers", call.request.Header.Get("Access-Control-Request-Headers"))
	header.Set("Access-Control-Max-Age", "7200")
	call.writeHeader(http.StatusNoContent)
	return nil
}
