package api

import (
	"net/http"
	"strings"

	"lengthwise/internal/config"
)

const (
	// DiscoveryPath tells a front end the peer addresses of the replicas.
	DiscoveryPath = "/frontend/v1/replicas"
	// CodeInvalidFrontendSecret is the error code for a front end with another secret.
	CodeInvalidFrontendSecret = "invalid_frontend_secret"
)

func discoverReplicas(call *call) error {
	discover := call.server.options.DiscoverReplicas
	if discover == nil {
		return rejectPath(call)
	}
	token := strings.TrimSpace(strings.TrimPrefix(call.request.Header.Get("Authorization"), "Bearer"))
	answer, isAuthorized := discover(token)
	if !isAuthorized {
		return newError(http.StatusUnauthorized, CodeInvalidFrontendSecret,
			"Front end secret mismatch; expected the same %s on the replicas and the front end.", config.FrontendSecretVariable)
	}
	return call.writeValue(answer)
}
