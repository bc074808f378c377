package config

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestSidecarURLIsNormalized(t *testing.T) {
	for _, text := range []string{"sidecar://gpu1:7100", " SIDECAR://GPU1:07100/ ", "sidecar://gpu1:7100/v1"} {
		actual, err := NormalizeServerURL(text)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, text, "sidecar://gpu1:7100", actual)
	}
	for _, text := range []string{"sidecar://gpu1", "sidecar://gpu1:1/model", "sidecar://:1", "sidecar://gpu1:1?a"} {
		_, err := NormalizeServerURL(text)
		testutil.ExpectErrorContains(t, err, "expected sidecar://host:port")
	}
}

func TestInvalidSidecarSecretIsRefused(t *testing.T) {
	const secret = "a secret of enough length"
	for expected, variables := range map[string]map[string]string{
		"equals a secret of the cluster": {SidecarSecretVariable: secret, ClusterSecretVariable: secret},
		"too short":                      {SidecarSecretVariable: "short"},
		"requires":                       {SidecarSecondarySecretVariable: secret},
	} {
		_, err := LoadSecrets(func(name string) string { return variables[name] })
		testutil.ExpectErrorContains(t, err, expected)
	}
}

func TestSidecarNeedsASecretOffLoopback(t *testing.T) {
	testutil.RequireNoError(t, SecretPair{}.CheckSidecarListener("127.0.0.1:7100"))
	testutil.RequireNoError(t, SecretPair{Primary: "secret"}.CheckSidecarListener(":7100"))
	testutil.ExpectErrorContains(t, SecretPair{}.CheckSidecarListener(":7100"), SidecarSecretVariable)
}
