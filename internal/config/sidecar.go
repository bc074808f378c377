package config

import (
	"fmt"
	"net/url"
	"strings"
)

// The environment variables that hold the secrets between the replicas and the sidecars.
const (
	SidecarSecretVariable          = "LENGTHWISE_SIDECAR_SECRET"
	SidecarSecondarySecretVariable = "LENGTHWISE_SIDECAR_SECONDARY_SECRET"
)

const sidecarScheme = "sidecar"

// LoadSidecarSecrets reads the variables through getenv, and the files that they name. Its errors contain no secret.
func LoadSidecarSecrets(getenv func(string) string) (SecretPair, error) {
	return loadSecretPair(getenv, SidecarSecretVariable, SidecarSecondarySecretVariable)
}

// CheckSidecarListener returns an error if a sidecar would listen on address off loopback without a secret.
func (pair SecretPair) CheckSidecarListener(address string) error {
	if pair.Primary == "" && !IsLoopbackAddress(address) {
		return fmt.Errorf("%s is required because the address %s is not loopback", SidecarSecretVariable, address)
	}
	return nil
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
