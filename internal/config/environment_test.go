package config

import (
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestLoadSecretsParsesAPIKeys(t *testing.T) {
	secrets, err := LoadSecrets(func(string) string { return " web:k1 , web:k:2,batch:k3,\r\n" })
	checkEqual(t, "error", nil, err)
	checkEqual(t, "keys", map[string]string{"k1": "web", "k:2": "web", "k3": "batch"}, secrets.APIKeys)
}

func TestLoadSecretsRefusesMalformedKeysWithoutPrintingThem(t *testing.T) {
	for _, value := range []string{"hunter2", ":hunter2", "a:hunter2,b:", "a:hunter2,b:hunter2", "a:hunter2 b:other"} {
		_, err := LoadSecrets(func(string) string { return value })
		if err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("LoadSecrets(%q): expected an error without the key, actual %v", value, err)
		}
	}
}

func TestSecretsAreRequiredOffLoopback(t *testing.T) {
	keys := map[string]string{"key": "caller"}
	testCases := []struct {
		host, bindIP     string
		secrets          Secrets
		expectedVariable string
	}{
		{"localhost", "", Secrets{}, ""},
		{"[::1]", "", Secrets{}, ""},
		{"gateway", "127.0.0.1", Secrets{}, ""},
		{"gateway", "", Secrets{"secret", keys}, ""},
		{"gateway", "", Secrets{ClusterSecret: "secret"}, APIKeysVariable},
		{"127.0.0.1", "0.0.0.0", Secrets{APIKeys: keys}, ClusterSecretVariable},
	}
	for _, testCase := range testCases {
		replica, err := parseValidText(t, editMinimalFile("127.0.0.1", testCase.host)).FindReplica("GW2")
		checkEqual(t, "FindReplica error", nil, err)
		replica, err = replica.BindAddresses(testCase.bindIP)
		checkEqual(t, "BindAddresses error", nil, err)
		if err = testCase.secrets.CheckListeners(replica); testCase.expectedVariable == "" {
			checkEqual(t, "CheckListeners error for "+replica.Listen, nil, err)
		} else {
			testutil.ExpectErrorContains(t, err, testCase.expectedVariable)
		}
	}
}

func TestStartupErrorsNameTheCause(t *testing.T) {
	config := parseValidText(t, minimalFile+"    api_key_env: ENGINE_KEY\n")
	_, err := config.FindReplica("gw9")
	testutil.ExpectErrorContains(t, err, "expected one of gw1, gw2")
	_, err = config.Replicas[0].BindAddresses("127.0.0.1:80")
	testutil.ExpectErrorContains(t, err, "without a port")
	_, err = config.Pools[0].LoadAPIKey(func(string) string { return "" })
	testutil.ExpectErrorContains(t, err, "ENGINE_KEY is unset")
}
