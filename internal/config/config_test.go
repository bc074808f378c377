package config

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

const minimalFile = `replicas:
  - {name: gw1, listen: "127.0.0.1:8081", peer: "127.0.0.1:7081", admin: "127.0.0.1:9081"}
  - {name: gw2, listen: "127.0.0.1:8082", peer: "127.0.0.1:7082", admin: "127.0.0.1:9082"}
pools:
  - model: sim
    slots: 16
    servers: ["http://a:10001", {url: "http://b:10002", slots: 4}]
`

func parseValidText(t *testing.T, text string) *Config {
	t.Helper()
	config, err := Parse("test.yaml", []byte(text))
	if err != nil {
		t.Fatalf("Parse: %v", err)
	}
	return config
}

func editMinimalFile(old, replacement string) string {
	return strings.ReplaceAll(minimalFile, old, replacement)
}

func checkEqual[T any](t *testing.T, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func writeTestFile(t *testing.T, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestParseAppliesDefaults(t *testing.T) {
	config := parseValidText(t, minimalFile)
	pool := config.Pools[0]
	checkEqual(t, "shards", 20, config.ShardCount)
	checkEqual(t, "retention", Retention{time.Hour, 24 * time.Hour, 24 * time.Hour, 720 * time.Hour}, config.Retention)
	checkEqual(t, "max_body_bytes", 32<<20, config.Limits.MaxBodyBytes)
	checkEqual(t, "continuation", "auto", pool.Continuation)
	expectedServers := []Server{{URL: "http://a:10001", Slots: 16}, {URL: "http://b:10002", Slots: 4}}
	checkEqual(t, "servers", expectedServers, pool.Servers)
	checkEqual(t, "max_wait", 10*time.Second, pool.Scheduler.MaxWait)
	checkEqual(t, "max_pause", time.Minute, pool.Scheduler.MaxPause)
}

func TestPoolSchedulerOverridesTopLevel(t *testing.T) {
	config := parseValidText(t, minimalFile+
		"    scheduler: {max_wait: 2s, release_delay: 0}\nscheduler: {policy: FCFS, max_wait: 5s, release_delay: 1s}\n")
	expected := config.Scheduler
	expected.MaxWait, expected.ReleaseDelay = 2*time.Second, 0
	checkEqual(t, "policy", "fcfs", config.Scheduler.Policy)
	checkEqual(t, "pool scheduler", expected, config.Pools[0].Scheduler)
}

func TestExplicitZeroTurnsHeadroomOff(t *testing.T) {
	options := parseValidText(t, minimalFile+"scheduler: {headroom_fraction: 0}").Pools[0].Scheduler.BuildOptions()
	checkEqual(t, "HeadroomFraction", -1, options.HeadroomFraction)
}

func TestRemovedSchedulerSettingsAreRefused(t *testing.T) {
	for setting, expected := range map[string]string{
		"victim: cheapest": `unknown key "victim"`, "aging_rate: 0": `unknown key "aging_rate"`,
		"policy: feedback": `unknown policy "feedback"`,
	} {
		if _, err := Parse("test.yaml", []byte(minimalFile+"scheduler: {"+setting+"}")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected an error containing %q, actual %v", setting, expected, err)
		}
	}
}

func TestDefaultRetentionFollowsExplicitPeriod(t *testing.T) {
	for text, period := range map[string]time.Duration{"results: 48h": 48 * time.Hour, "keys: 1m": time.Minute} {
		checkEqual(t, text, Retention{period, period, period, 720 * time.Hour}, parseValidText(t, minimalFile+"retention: {"+text+"}").Retention)
	}
}

func TestEquivalentSpellingsParseIdentically(t *testing.T) {
	expected := parseValidText(t, minimalFile)
	for name, text := range map[string]string{
		"byte order mark and CRLF": "\ufeff" + editMinimalFile("\n", "\r\n"),
		"URL case and suffix":      editMinimalFile("http://a:10001", "HTTP://A:10001/V1/"),
		"empty sections":           minimalFile + "scheduler:\nlimits: {}\n",
		"document markers":         "---\n" + minimalFile + "---\n",
		"quoted number":            editMinimalFile("slots: 16", `slots: "16"`),
		"zero fraction":            editMinimalFile("slots: 16", "slots: 16.0"),
		"leading zero":             editMinimalFile("slots: 16", "slots: 016"),
		"merge key":                editMinimalFile("slots: 16", "<<: [{slots: 16}, {slots: 2, model: other}]"),
		"units":                    minimalFile + "limits: {max_body_bytes: 32 mib}\nshutdown_grace: 10 M\n",
	} {
		checkEqual(t, name, expected, parseValidText(t, text))
	}
}

func TestErrorsNameFileLineAndKey(t *testing.T) {
	testCases := []struct{ text, expected string }{
		{"", "1: replicas: at least one"},
		{minimalFile + "    health_path: v1/models", `8: pools[0].health_path: expected a URL path`},
		{minimalFile + "    type: embeddings", `8: pools[0].type: unknown value "embeddings"; did you mean "embedding"?`},
		{minimalFile + "aliases: [{name: a, model: sim, fallbacks: [sin]}]", `8: aliases[0].fallbacks[0]: "sin" is neither`},
		{
			minimalFile + "  - {model: e, type: embedding, slots: 1, servers: [http://c]}\n" +
				"aliases: [{name: a, model: sim, fallbacks: [e]}]",
			`9: aliases[0]: expected "e" as the only model`,
		},
		{minimalFile + "schedular: {}", `8: schedular: unknown key "schedular"; did you mean "scheduler"?`},
		{minimalFile + "scheduler:\n  maxWait: 1s", `9: scheduler.maxWait: unknown key "maxWait"; did you mean "max_wait"?`},
		{minimalFile + "scheduler:\n  max_wait: 10", "9: scheduler.max_wait: expected a positive duration with a unit"},
		{minimalFile + "scheduler: {max_pause: 0s}", "8: scheduler.max_pause: expected a positive duration"},
		{minimalFile + "scheduler: {max_slowdown: NaN}", "8: scheduler.max_slowdown: expected a positive number"},
		{minimalFile + "scheduler: {max_slowdown: 0.5}", "8: scheduler.max_slowdown: expected"},
		{minimalFile + "scheduler: {policy: fcsf}", `8: scheduler.policy: unknown policy "fcsf"`},
		{minimalFile + "scheduler: {headroom_fraction: 5}", "8: scheduler.headroom_fraction: expected"},
		{minimalFile + "    scheduler: {predictor: x}", "8: pools[0].scheduler.predictor: unknown value"},
		{minimalFile + "limits: {max_body_bytes: 8 parsecs}", "8: limits.max_body_bytes: expected a positive size"},
		{minimalFile + "limits: {max_body_bytes: 1e30}", "8: limits.max_body_bytes: expected a positive size"},
		{minimalFile + "limits: {max_body_bytes: 64MiB}", "8: limits.max_body_bytes: expected at most 32MiB, found 64MiB"},
		{minimalFile + "shards: 1\nshards: 2", "9: shards: key is already set on line 8"},
		{minimalFile + "    scheduler: {load_view_delay: 1s}", "8: pools[0].scheduler.load_view_delay: applies to all pools"},
		{minimalFile + "shards: 1000", "8: shards: expected 1 to 256"},
		{minimalFile + "tls: {cert_file: a.pem}", "8: tls: cert_file and key_file must be set together"},
		{minimalFile + "retention: {results: 2h, keys: 1h}", "8: retention.keys: expected at least"},
		{minimalFile + "limits: &a {<<: *a}", "8: limits: merge keys are nested"},
		{minimalFile + "limits: &a {<<: [*a, *a, *a, *a, *a, *a, *a]}", "8: limits: "},
		{editMinimalFile("model: ", "model:\u00a0"), `5: invalid YAML: expected an ordinary space, found the Unicode space "\u00a0"`},
		{minimalFile + "limits:\n\tmax_connections: 1", "9: invalid YAML"},
		{editMinimalFile("slots: 16", "slots: 16:\t1"), `6: invalid YAML: mapping values are not allowed in this context, near "    slots: 16:\t1"`},
		{minimalFile + "---\nshards: 1", "8: expected one YAML document"},
		{minimalFile + "  - {model: sim, slots: 1, servers: ['http://c']}", `8: pools[1].model: "sim" duplicates pools[0].model on line 5`},
		{minimalFile + "  - {model: other, slots: 1}", "8: pools[1].servers: at least one of"},
		{editMinimalFile("slots: 16", "slots: 8.000"), "6: pools[0].slots: expected a positive integer"},
		{editMinimalFile("slots: 16", "slots: 1.5"), "6: pools[0].slots: expected a positive integer"},
		{editMinimalFile("    slots: 16\n", ""), "5: pools[0].slots: the number of"},
		{editMinimalFile("b:10002", "A:10001/v1"), `7: pools[0].servers[1]: "http://a:10001" duplicates pools[0].servers[0]`},
		{editMinimalFile("http://a", "a"), "7: pools[0].servers[0]: invalid URL"},
		{editMinimalFile("gw2", "GW1"), `3: replicas[1].name: "gw1" duplicates`},
		{editMinimalFile("7082", "8081"), `3: replicas[1].peer: "127.0.0.1:8081" duplicates replicas[0].listen on line 2`},
		{editMinimalFile("127.0.0.1:7082", ":7082"), "3: replicas[1].peer: other replicas cannot dial"},
		{editMinimalFile("9082", "99999"), "3: replicas[1].admin: invalid port"},
	}
	for _, testCase := range testCases {
		_, err := Parse("test.yaml", []byte(testCase.text))
		testutil.ExpectErrorContains(t, err, "test.yaml:"+testCase.expected)
	}
}

func TestLoadResolvesPathsAgainstFileDirectory(t *testing.T) {
	path := writeTestFile(t, "lengthwise.yaml", minimalFile+"    servers_file: servers.yaml\n")
	config, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	checkEqual(t, "servers_file", filepath.Join(filepath.Dir(path), "servers.yaml"), config.Pools[0].ServersFile)
}

func TestLoadRefusesOversizedFile(t *testing.T) {
	_, err := Load(writeTestFile(t, "large.yaml", strings.Repeat(" ", int(maxFileSize)+1)))
	testutil.ExpectErrorContains(t, err, "exceeds the size limit of 16MiB")
}

func TestCheckFilesNamesInvalidFile(t *testing.T) {
	path := writeTestFile(t, "invalid", "invalid")
	for _, section := range []string{
		"    servers_file: PATH", "    tls: {ca_file: PATH}", "tls: {cert_file: PATH, key_file: PATH}",
		"scheduler: {predictor_model: PATH}",
	} {
		config := parseValidText(t, minimalFile+strings.ReplaceAll(section, "PATH", path))
		testutil.ExpectErrorContains(t, config.CheckFiles(), path)
	}
}

func FuzzParseRoundTrip(f *testing.F) {
	f.Add(minimalFile)
	f.Add(minimalFile + "    servers_dns: https://[::1]/\nlimits: {min_free_disk: 1.5GB, max_output_bytes: 1001}\nscheduler: {max_slowdown: 2.5}")
	f.Fuzz(func(t *testing.T, text string) {
		config, err := Parse("test.yaml", []byte(text))
		if err != nil {
			if located, ok := errors.AsType[*Error](err); !ok || located.Line < 1 {
				t.Fatalf("expected an error with a line, actual %v", err)
			}
			return
		}
		encoded, err := config.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		checkEqual(t, "configuration after a round trip", config, parseValidText(t, string(encoded)))
	})
}
