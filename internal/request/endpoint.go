package request

var endpointPaths = [...]string{
	Endpoint_CHAT: "/v1/chat/completions", Endpoint_COMPLETIONS: "/v1/completions",
	Endpoint_EMBEDDINGS: "/v1/embeddings", Endpoint_RERANK: "/v1/rerank",
}

// GetPath returns the endpoint's path on a server and on the gateway.
func (endpoint Endpoint) GetPath() string { return endpointPaths[endpoint] }

// IsForwarded reports whether the endpoint's calls are passed to a server without being stored.
func (endpoint Endpoint) IsForwarded() bool {
	return endpoint == Endpoint_EMBEDDINGS || endpoint == Endpoint_RERANK
}
