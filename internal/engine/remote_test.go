package engine

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

// newTestRemotePool returns the Pool of a sidecar that has received the settings of pool.
func newTestRemotePool(t *testing.T, pool *Pool) *Pool {
	data, err := json.Marshal(pool.GetRemoteSettings())
	testutil.RequireNoError(t, err)
	var settings RemoteSettings
	testutil.RequireNoError(t, json.Unmarshal(data, &settings))
	remote := NewRemotePool("http://127.0.0.1:1", &settings, Options{Logger: pool.options.Logger})
	t.Cleanup(remote.Close)
	return remote
}

func TestEveryPoolOptionReachesASidecar(t *testing.T) {
	localFields := []string{
		"DefersProbe", "ShareServerProfile", "TLS", "Dial", "MaxIdleCount", "BuildTraceparent", "Logger", "Polling",
		"ShareProbeResult",
		"GetAPIKey", // It is in RemoteState.
	}
	options := Options{
		Continuation: ContinuationPrefill, ReasoningContinuation: "field", Adapter: adapter.Find("vllm"),
		ReasoningMarkers: adapter.Markers{Opening: "[", Closing: "]"}, StreamsToolCalls: true, StreamInterval: 3,
		UsesNativePriority: true, FirstTokenTimeout: time.Second, StallTimeout: time.Minute,
		MaxOutputBytes: 5, MaxEventBytes: 6,
	}
	pool := newTestPool(t, options)
	expected, actual := reflect.ValueOf(pool.options), reflect.ValueOf(newTestRemotePool(t, pool).options)
	for index := range expected.NumField() {
		switch name := expected.Type().Field(index).Name; {
		case slices.Contains(localFields, name):
		case expected.Field(index).IsZero():
			t.Errorf("Options.%s: add it to RemoteOptions and to this test, or to localFields", name)
		case !expected.Field(index).Equal(actual.Field(index)):
			t.Errorf("Options.%s: expected %v on the sidecar, actual %v", name, expected.Field(index), actual.Field(index))
		}
	}
}

func TestSidecarAppliesThePolicyOfTheWholePool(t *testing.T) {
	spec := newChatRequest(t, "").Spec
	pool := newTestPool(t, Options{Continuation: ContinuationAuto, DefersProbe: true, Adapter: identifiedAdapter})
	pool.SetProbeResult(ProbeResult{Profile: Profile{Continuation: ContinuationPrefill, Reasoning: "field"}}, "peer")
	remote := newTestRemotePool(t, pool)
	testutil.ExpectEqual(t, "policy", pool.getCutPolicy(spec, false), remote.getCutPolicy(spec, false))

	server := (*remote.servers.Load())[0]
	remote.records.setAdapter(server, adapter.Find("vllm"))
	testutil.ExpectEqual(t, "adapter of a mixed pool", adapter.Generic, remote.records.getCommonAdapter())
	remote.records.addProfile(server, Profile{Continuation: ContinuationNone, Reasoning: ContinuationNone})
	testutil.ExpectEqual(t, "another server may continue", true, remote.requeueContinuation(server, false).CannotContinue)

	state := pool.GetRemoteSettings().State
	state.PoolProfile.Continuation = ContinuationNone
	remote.SetRemoteState(state)
	testutil.ExpectEqual(t, "can preempt in a pool that cannot continue", false, remote.CanPreempt(spec))
}
