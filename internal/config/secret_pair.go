package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// The environment variables that hold the secrets between the replicas and the front ends.
const (
	FrontendSecretVariable          = "LENGTHWISE_FRONTEND_SECRET"
	FrontendSecondarySecretVariable = "LENGTHWISE_FRONTEND_SECONDARY_SECRET"
)

// SecretPair authenticates the connections between the replicas and one other kind of process, and nothing else.
type SecretPair struct {
	// Secondary is accepted like Primary, but never presented. It exists during a rotation.
	Primary, Secondary string
}

// loadSecretPair reads the variables through getenv, and the files that they name. Its errors contain no secret.
func loadSecretPair(getenv func(string) string, primaryVariable, secondaryVariable string) (pair SecretPair, err error) {
	var problems [2]error
	pair.Primary, problems[0] = ReadSecret(getenv, primaryVariable)
	pair.Secondary, problems[1] = readVariableOrFile(getenv, secondaryVariable)
	isShort := func(secret string) bool { return secret != "" && len(secret) < minSecretLength }
	switch err := errors.Join(problems[:]...); {
	case err != nil:
		return SecretPair{}, err
	case pair.Primary == "" && pair.Secondary != "":
		return SecretPair{}, fmt.Errorf("%s requires %s", secondaryVariable, primaryVariable)
	case isShort(pair.Primary) || isShort(pair.Secondary):
		return SecretPair{}, fmt.Errorf("%s or %s is too short, expected at least %d characters, as from `openssl rand -hex 32`",
			primaryVariable, secondaryVariable, minSecretLength)
	}
	return pair, nil
}

func (pair SecretPair) containsAny(others ...string) bool {
	return slices.ContainsFunc(others, func(other string) bool {
		return other != "" && (other == pair.Primary || other == pair.Secondary)
	})
}

// SelectFrontendSecrets falls back to the cluster's secrets, so that a replica with any secret serves no stranger.
func (s Secrets) SelectFrontendSecrets() SecretPair {
	return cmp.Or(s.Frontend, SecretPair{s.ClusterSecret, s.SecondarySecret})
}

// ProtectsClients reports whether the API keys suffice for a client API off loopback.
func (s Secrets) ProtectsClients() bool {
	for key := range s.APIKeys {
		if len(key) < minSecretLength {
			return false
		}
	}
	return len(s.APIKeys) > 0
}
