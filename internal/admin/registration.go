package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"

	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
)

// registrationsPath is the only path that the sidecars' token opens.
const registrationsPath = "/admin/v1/registrations"

// registerSidecars authorizes its call itself. It needs a secret even on loopback, where the other calls need none.
func (server *Server) registerSidecars(call *http.Request) (result struct{}, err error) {
	isPresented := func(token string) bool { return hasBearerToken(call, token) }
	if !slices.ContainsFunc(server.options.GetRegistrationTokens(), isPresented) {
		return result, newError(http.StatusUnauthorized, "expected the same %s on replica %s and the sidecar",
			config.SidecarSecretVariable, server.name)
	}
	httpserver.RecordAuthentication(call)
	leases, err := decodeBody[[]registration.Lease](call)
	if err != nil {
		return result, err
	}
	switch err := server.options.Registrations.Submit(leases); {
	case errors.Is(err, registration.ErrInvalid):
		return result, newError(http.StatusBadRequest, "%v", err)
	case err != nil:
		return result, newError(http.StatusServiceUnavailable, "%v", err)
	}
	return result, nil
}

// SendLeases is a registration.SendFunc. The client's secret must be a result of registration.DeriveToken.
func (client *Client) SendLeases(ctx context.Context, leases []registration.Lease) error {
	body, err := json.Marshal(leases)
	if err == nil {
		_, err = sendCall[struct{}](ctx, client, http.MethodPost, "registrations", body)
	}
	return err
}
