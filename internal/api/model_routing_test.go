package api

import (
	"testing"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

type fixedVersionBackend struct {
	Backend
	clusterVersion int
}

func (backend fixedVersionBackend) GetClusterVersion() int { return backend.clusterVersion }

func TestResponseNamesAdapterOnlyFromClusterVersion3(t *testing.T) {
	const body = `{"model":"chat","user":"u","prompt":"a"}`
	for clusterVersion, expected := range map[int]string{2: "pool", 3: "sql"} {
		chat, err := openai.ParseRequest(request.Endpoint_COMPLETIONS, []byte(body))
		testutil.RequireNoError(t, err)
		chat.SetModel("pool", "sql")
		spec := chat.BuildSpec("team")
		call := &call{server: &Server{}, backend: fixedVersionBackend{clusterVersion: clusterVersion}}
		call.recordAttribution(spec, chat, modelSelection{requestedModel: "chat", adapter: "sql"})
		testutil.ExpectEqual(t, "model in the response", expected, spec.GetServedModel())
		testutil.ExpectEqual(t, "body for the server", `{"model":"sql","user":"u","prompt":"a"}`, string(spec.Body))
		testutil.ExpectEqual(t, "user that is stored without a usage log", "", spec.EndUser)
	}
}
