package api

import (
	"net/http"
	"path"
	"strings"

	"lengthwise/internal/request"
)

const (
	unmatchedRoute = "unmatched"
	healthRoute    = "GET /healthz"
)

type handler func(*call) error

func (server *Server) buildMux() *http.ServeMux {
	routes := []struct {
		pattern string
		handle  handler
	}{
		{"POST /v1/chat/completions", requireCaller(newCompletionHandler(request.Endpoint_CHAT))},
		{"POST /v1/completions", requireCaller(newCompletionHandler(request.Endpoint_COMPLETIONS))},
		{"GET /v1/requests/{id}", requireCaller(requireID(getRequest))},
		{"DELETE /v1/requests/{id}", requireCaller(requireID(deleteRequest))},
		{"GET /v1/requests/{id}/stream", requireCaller(requireID(streamRequest))},
		{"POST /v1/requests/{id}/cancel", requireCaller(requireID(cancelRequest))},
		{"POST /v1/responses", requireCaller(createResponse)},
		{"GET /v1/responses/{id}", requireCaller(requireID(getResponse))},
		{"DELETE /v1/responses/{id}", requireCaller(requireResponse(deleteResponse))},
		{"POST /v1/responses/{id}/cancel", requireCaller(requireResponse(cancelResponse))},
		{"GET /v1/models", requireCaller(listModels)},
		{"GET /v1/models/{model...}", requireCaller(getModel)},
		{healthRoute, checkHealth},
		{"GET /readyz", checkReadiness},
	}
	mux := http.NewServeMux()
	methodsByPath := map[string][]string{}
	for _, route := range routes {
		mux.Handle(route.pattern, server.adaptHandler(route.pattern, route.handle))
		method, routePath, _ := strings.Cut(route.pattern, " ")
		methodsByPath[routePath] = append(methodsByPath[routePath], method)
	}
	for routePath, methods := range methodsByPath {
		mux.Handle(routePath, server.adaptHandler(unmatchedRoute, newMethodRejection(strings.Join(methods, ", "))))
	}
	mux.Handle("/", server.adaptHandler(unmatchedRoute, rejectPath))
	return mux
}

// routeRequest ignores trailing and repeated slashes, because clients do not follow a redirect of a POST.
func (server *Server) routeRequest(writer http.ResponseWriter, httpRequest *http.Request) {
	httpRequest.URL.Path, httpRequest.URL.RawPath = path.Clean(httpRequest.URL.Path), ""
	server.mux.ServeHTTP(writer, httpRequest)
}

func newMethodRejection(allowedMethods string) handler {
	return func(call *call) error {
		call.writer.Header().Set("Allow", allowedMethods)
		return newError(http.StatusMethodNotAllowed, "method_not_allowed",
			"Method %.16s is not allowed for %.128s; expected %s.", call.request.Method, call.request.URL.Path, allowedMethods)
	}
}

func rejectPath(call *call) error {
	return newError(http.StatusNotFound, "unknown_url",
		"Unknown URL: %.16s %.128s. Paths are in lower case, and the base URL ends in /v1.", call.request.Method, call.request.URL.Path)
}
