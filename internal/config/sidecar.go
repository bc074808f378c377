package config

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// The environment variables that hold the secrets between the replicas and the sidecars.
const (
	SidecarSecretVariable          = "LENGTHWISE_SIDECAR_SECRET"
	SidecarSecondarySecretVariable = "LENGTHWISE_SIDECAR_SECONDARY_SECRET"
)

const sidecarScheme = "sidecar"

// SidecarSecrets authenticates the connections between replicas and sidecars, and nothing else.
type SidecarSecrets struct {
	// Secondary is accepted like Primary, but never presented. It exists during a rotation.
	Primary, Secondary string
}

// LoadSidecarSecrets reads the variables through getenv, and the files that they name. Its errors contain no secret.
func LoadSidecarSecrets(getenv func(string) string) (secrets SidecarSecrets, err error) {
	var problems [2]error
	secrets.Primary, problems[0] = ReadSecret(getenv, SidecarSecretVariable)
	secrets.Secondary, problems[1] = readVariableOrFile(getenv, SidecarSecondarySecretVariable)
	switch err := errors.Join(problems[:]...); {
	case err != nil:
		return SidecarSecrets{}, err
	case secrets.Primary == "" && secrets.Secondary != "":
		return SidecarSecrets{}, fmt.Errorf("%s requires %s", SidecarSecondarySecretVariable, SidecarSecretVariable)
	case slices.ContainsFunc([]string{secrets.Primary, secrets.Secondary}, func(secret string) bool {
		return secret != "" && len(secret) < minSecretLength
	}):
		return SidecarSecrets{}, fmt.Errorf(
			"%s or %s is too short, expected at least %d characters, as from `openssl rand -hex 32`",
			SidecarSecretVariable,
			SidecarSecondarySecretVariable,
			minSecretLength,
		)
	}
	return secrets, nil
}

// CheckListener returns an error if a sidecar would listen on address off loopback without a secret.
func (s SidecarSecrets) CheckListener(address string) error {
	if s.Primary == "" && !IsLoopbackAddress(address) {
		return fmt.Errorf("%s is required because the address %s is not loopback", SidecarSecretVariable, address)
	}
	return nil
}

func (s SidecarSecrets) containsAny(others ...string) bool {
	return slices.ContainsFunc(others, func(other string) bool {
		return other != "" && (other == s.Primary || other == s.Secondary)
	})
}

func normalizeSidecarURL(parsed *url.URL) (string, error) {
	path := strings.ToLower(strings.TrimRight(parsed.Path, "/"))
	if parsed.Hostname() == "" || parsed.Port() == "" || path != "" && path != "/v1" ||
		parsed.RawQuery+parsed.Fragment != "" {
		return "", fmt.Errorf("invalid URL %q, expected sidecar://host:port with a port and without a path", parsed)
	}
	address, err := NormalizeAddress(parsed.Host)
	if err != nil {
		return "", fmt.Errorf("invalid URL %q: %w", parsed, err)
	}
	return sidecarScheme + "://" + address, nil
}
