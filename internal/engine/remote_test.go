package engine

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/testing/testutil"
)

func TestEveryPoolOptionReachesASidecar(t *testing.T) {
	localFields := []string{
		"TLS", "Dial", "MaxIdleCount", "BuildTraceparent", "Logger", "Polling",
		"GetAPIKey",         // It is in RemoteState.
		"ForwardedEndpoint", // A sidecar only relays such calls.
	}
	pool := NewPool(Options{
		Model: "sim", ReasoningMarkers: adapter.Markers{Opening: "[", Closing: "]"}, StreamsToolCalls: true,
		StreamInterval: 3, UsesNativePriority: true, FirstTokenTimeout: time.Second, StallTimeout: time.Minute,
		MaxOutputBytes: 5, MaxEventBytes: 6, HealthPath: "/ping",
	})
	defer pool.Close()
	data, err := json.Marshal(pool.BuildRemoteSettings(profile.Description{}))
	testutil.RequireNoError(t, err)
	var settings RemoteSettings
	testutil.RequireNoError(t, json.Unmarshal(data, &settings))
	remote := NewRemotePool(settings.Options, Options{})
	defer remote.Close()
	expected, actual := reflect.ValueOf(pool.options), reflect.ValueOf(remote.options)
	for index := range expected.NumField() {
		switch name := expected.Type().Field(index).Name; {
		case slices.Contains(localFields, name):
		case expected.Field(index).IsZero():
			t.Errorf("Options.%s: add it to RemoteOptions and to this test, or to localFields", name)
		case !expected.Field(index).Equal(actual.Field(index)):
			t.Errorf(
				"Options.%s: expected %v on the sidecar, actual %v",
				name,
				expected.Field(index),
				actual.Field(index),
			)
		}
	}
}

// The expected values are in the format of release 0.4.
func TestSidecarOfPreviousReleaseAppliesProfile(t *testing.T) {
	const paths = "[options.adapter,options.continuation,options.reasoning_continuation," +
		"state.pool_profile.continuation,state.pool_profile.reasoning," +
		"state.sampler.default_traits,state.sampler.can_tokenize]"
	for described, expected := range map[profile.Profile]string{
		{Engine: profile.EngineGeneric}:                      `["generic","none","none","none","none",0,false]`,
		{Engine: profile.EngineGeneric, ContinuesText: true}: `["generic","prefill","none","prefill","none",0,false]`,
		{
			Engine: profile.EngineSGLang, ContinuesText: true, IsProbed: true,
			ReasoningEncoding: profile.EncodingMarkers, HasRepetitionPenalty: true, CanTokenize: true,
		}: `["sglang","auto","markers","prefill","markers",8,true]`,
		{Engine: profile.EngineVLLM, HasOutputPenalty: true}: `["vllm","none","none","none","none",4,false]`,
	} {
		settings := newTestPool(t, testOptions{}).BuildRemoteSettings(profile.Description{Profile: described})
		data, err := json.Marshal(settings)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "settings", expected, gjson.GetBytes(data, paths).Raw)
	}
}
