package lifecycle

import "testing"

func TestRemoveAddresses(t *testing.T) {
	for _, testCase := range []struct{ server, cause, expected string }{
		{"http://gpu1:8000", "server http://gpu1:8000: status 500: out of memory", "status 500: out of memory"},
		{"http://gpu1:8000", "read tcp 10.0.0.5:41234->10.0.0.9:8000: reset", "read tcp [address]->[address]: reset"},
		{"http://gpu1:8000", "dial tcp: lookup gpu1 on [fd00::a]:53: no such host", "dial tcp: lookup [address] on [address]: no such host"},
		{"sidecar://gpu1:9000", "sidecar gpu1:9000 is silent", "sidecar [address] is silent"},
	} {
		if actual := removeAddresses(testCase.cause, testCase.server); actual != testCase.expected {
			t.Errorf("removeAddresses(%q): expected %q, actual %q", testCase.cause, testCase.expected, actual)
		}
	}
}
