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

type route struct {
	pattern  string
	protocol Protocol
	handle   handler
}

func listBatchRoutes(protocol Protocol) []route {
	return []route{
		{"POST /v1/files", protocol, requireCaller(createFile)},
		{"GET /v1/files", protocol, requireCaller(listFiles)},
		{"GET /v1/files/{id}", protocol, files.requireID(files.getItem)},
		{"GET /v1/files/{id}/content", protocol, files.requireID(downloadFile)},
		{"DELETE /v1/files/{id}", protocol, files.requireID(deleteFile)},
		{"POST /v1/batches", protocol, requireCaller(createBatch)},
		{"GET /v1/batches", protocol, requireCaller(batches.listItems)},
		{"GET /v1/batches/{id}", protocol, batches.requireID(batches.getItem)},
		{"POST /v1/batches/{id}/cancel", protocol, batches.requireID(cancelBatch)},
	}
}

func (server *Server) buildMux() *http.ServeMux {
	chat, legacy := completionProtocol{endpoint: request.Endpoint_CHAT}, completionProtocol{endpoint: request.Endpoint_COMPLETIONS}
	routes := []route{
		{"POST /v1/chat/completions", chat, requireCaller(createRequest)},
		{"POST /v1/completions", legacy, requireCaller(createRequest)},
		{"POST /v1/messages", messagesProtocol{}, requireCaller(createRequest)},
		{"POST /v1/messages/count_tokens", countProtocol{}, requireCaller(countTokens)},
		{"POST /v1/embeddings", chat, requireCaller(newForwardingHandler(request.Endpoint_EMBEDDINGS))},
		{"POST /v1/rerank", chat, requireCaller(newForwardingHandler(request.Endpoint_RERANK))},
		{"GET /v1/requests/{id}", chat, requireCaller(requireID(getRequest))},
		{"DELETE /v1/requests/{id}", chat, requireCaller(requireID(deleteRequest))},
		{"GET /v1/requests/{id}/stream", chat, requireCaller(requireID(streamRequest))},
		{"POST /v1/requests/{id}/cancel", chat, requireCaller(requireID(cancelRequest))},
		{"POST /v1/requests/{id}/release", chat, requireCaller(requireID(releaseRequest))},
		{"POST /v1/responses", responsesProtocol{}, requireCaller(createRequest)},
		{"GET /v1/responses/{id}", responsesProtocol{}, requireCaller(requireID(getResponse))},
		{"DELETE /v1/responses/{id}", responsesProtocol{}, requireCaller(requireResponse(deleteRequest))},
		{"POST /v1/responses/{id}/cancel", responsesProtocol{}, requireCaller(requireResponse(cancelResponse))},
		{"GET /v1/models", chat, requireCaller(listModels)},
		{"GET /v1/models/{model...}", chat, requireCaller(getModel)},
		{"GET " + DiscoveryPath, chat, discoverReplicas},
		{healthRoute, chat, checkHealth},
		{"GET /readyz", chat, checkReadiness},
		{"GET /readyz/replica", chat, checkReplicaReadiness},
	}
	if server.options.Objects != nil {
		routes = append(routes, listBatchRoutes(chat)...)
	}
	mux := http.NewServeMux()
	methodsByPath, protocolsByPath := map[string][]string{}, map[string]Protocol{}
	for _, route := range routes {
		mux.Handle(route.pattern, server.adaptHandler(route.pattern, route.protocol, route.handle))
		method, routePath, _ := strings.Cut(route.pattern, " ")
		methodsByPath[routePath], protocolsByPath[routePath] = append(methodsByPath[routePath], method), route.protocol
	}
	for routePath, methods := range methodsByPath {
		mux.Handle(routePath, server.adaptHandler(unmatchedRoute, protocolsByPath[routePath],
			newMethodRejection(strings.Join(methods, ", "))))
	}
	mux.Handle("/v1/messages/{operation...}", server.adaptHandler(unmatchedRoute, messagesProtocol{}, rejectPath))
	for _, pattern := range []string{"/", "POST /v1/responses/compact", "POST /v1/responses/input_tokens"} {
		mux.Handle(pattern, server.adaptHandler(unmatchedRoute, chat, rejectPath))
	}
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

// rejectPath tells a wrong base URL from an endpoint that the gateway lacks.
func rejectPath(call *call) error {
	method, urlPath := call.request.Method, call.request.URL.Path
	endpoint, hasVersion := strings.CutPrefix(urlPath, "/v1/")
	if hasVersion && !strings.HasPrefix(endpoint, "v1/") && endpoint == strings.ToLower(endpoint) {
		return newError(http.StatusNotFound, "unsupported_endpoint",
			"The gateway does not support %.16s %.128s. It serves /v1/chat/completions, /v1/completions, /v1/responses, "+
				"/v1/messages, /v1/embeddings, /v1/rerank, /v1/requests, /v1/files, /v1/batches and /v1/models.", method, urlPath)
	}
	return newError(http.StatusNotFound, "unknown_url", "Unknown URL: %.16s %.128s. Paths are in lower case and start with one /v1: "+
		"the base URL ends in /v1 for OpenAI's SDKs, and has no path for Anthropic's.", method, urlPath)
}
