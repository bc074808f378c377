package api

import (
	"lengthwise/internal/api/responses"
	"lengthwise/internal/request"
)

// creationProtocols maps each path at which a POST creates a request to its protocol.
var creationProtocols = map[string]Protocol{
	"/v1/chat/completions": completionProtocol{endpoint: request.Endpoint_CHAT},
	"/v1/completions":      completionProtocol{endpoint: request.Endpoint_COMPLETIONS},
	"/v1/messages":         messagesProtocol{},
	"/v1/responses":        responsesProtocol{},
}

// IsCreationPath reports whether a POST to the cleaned urlPath creates a request.
func IsCreationPath(urlPath string) bool { return creationProtocols[urlPath] != nil }

// DescribePrompt returns a spec with the fields by which a replica finds the cached prefix of a call to a creation
// path. If the prompt continues a stored response, it returns that response's ID instead. For an invalid body it
// returns neither.
func DescribePrompt(urlPath, caller string, body []byte) (spec *request.Spec, previous *request.ID) {
	options := ParseOptions{Responses: responses.Options{MaxBytes: maxSpecBytes}}
	submitted, err := creationProtocols[urlPath].ParseRequest(body, options)
	switch {
	case err != nil:
		return nil, nil
	case len(submitted.Missing) > 0:
		return nil, &submitted.Missing[0].ID
	}
	return submitted.Chat.BuildSpec(caller), nil
}
