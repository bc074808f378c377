package config

import (
	"testing"

	"lengthwise/internal/catalog/profile"
)

func TestSeveralCallersNeedCacheIsolation(t *testing.T) {
	oneCaller := map[string]string{"old key": "alice", "new key": "alice"}
	twoCallers := map[string]string{"old key": "alice", "new key": "alice", "other key": "bob"}
	generic, unsalted := profile.Profile{Engine: profile.EngineGeneric}, profile.Profile{Engine: profile.EngineVLLM}
	salted := profile.Profile{Engine: profile.EngineVLLM, CacheIsolation: profile.IsolationSalt}
	for _, testCase := range []struct {
		name, setting string
		keys          map[string]string
		server        profile.Profile
		isAllowed     bool
	}{
		{"no keys", "require", nil, generic, true},
		{"two keys of one caller", "require", oneCaller, generic, true},
		{"unrecognized engine", "require", twoCallers, generic, false},
		{"engine that rejects the salt", "require", twoCallers, unsalted, false},
		{"engine that accepts the salt", "require", twoCallers, salted, true},
		{"assumed isolation", "assume", twoCallers, generic, true},
	} {
		err := (&Pool{CacheIsolation: testCase.setting}).CheckCacheIsolation(
			Secrets{APIKeys: testCase.keys},
			testCase.server,
		)
		checkEqual(t, testCase.name+": is allowed", testCase.isAllowed, err == nil)
	}
}
