package config

import (
	"cmp"
	"testing"
)

func TestMergeReloadKeepsKeysThatNeedRestart(t *testing.T) {
	const addedPool = "  - {model: other, slots: 1, continuation: none, servers: [\"http://c\"]}\n"
	const addedReplica = "  - {name: gw3, listen: \"a:1\", peer: \"a:2\", admin: \"a:3\"}\npools:"
	testCases := map[string]struct {
		// expected is the file in effect afterwards. If it is empty, that is next.
		next, expected      string
		expectedRestartKeys []string
	}{
		"no change":     {next: minimalFile},
		"added pool":    {next: editMinimalFile("pools:\n", "pools:\n"+addedPool)},
		"replaced pool": {next: editMinimalFile("model: sim", "model: other\n    continuation: none")},
		"servers":       {next: editMinimalFile("slots: 16", "slots: 8\n    servers_dns: http://engines")},
		"bounds":        {next: minimalFile + "scheduler: {max_wait: 3s, headroom_fraction: 0}\nshutdown_grace: 1s\n"},
		"added replica": {next: editMinimalFile("pools:", addedReplica)},
		"address":       {editMinimalFile(":8082", ":8083"), minimalFile, []string{"replicas[1]"}},
		"HTTPS":         {minimalFile + "tls: {cert_file: a, key_file: b}\n", minimalFile, []string{"tls"}},
		"mixed": {
			minimalFile + "    continuation: none\n    max_attempts: 2\nshards: 3\nlimits: {min_free_disk: 1GB, max_connections: 5}\n",
			minimalFile + "    max_attempts: 2\nlimits: {min_free_disk: 1GB}\n",
			[]string{"shards", "limits.max_connections", "pools[0].continuation"},
		},
		"predictor": {
			minimalFile + "scheduler: {predictor: constant}\n", minimalFile, []string{"scheduler.predictor", "pools[0].scheduler.predictor"},
		},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			current, next := parseValidText(t, minimalFile), parseValidText(t, testCase.next)
			merged, restartKeys := current.MergeReload(next)
			checkEqual(t, "restart keys", testCase.expectedRestartKeys, restartKeys)
			checkEqual(t, "merged", parseValidText(t, cmp.Or(testCase.expected, testCase.next)), merged)
			checkEqual(t, "next afterwards", parseValidText(t, testCase.next), next)
		})
	}
}
