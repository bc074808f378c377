package api

import (
	"net/http"
	"testing"

	"lengthwise/internal/alias"
	"lengthwise/internal/config"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestResponseNamesAdapter(t *testing.T) {
	chat, err := openai.ParseRequest(request.Endpoint_COMPLETIONS, []byte(`{"model":"chat","user":"u","prompt":"a"}`))
	testutil.RequireNoError(t, err)
	call := &call{server: &Server{}, request: &http.Request{}}
	spec, err := call.buildSpec(Submission{Chat: chat}, alias.Target{Pool: "pool", Model: "sql"})
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "model in the response", "sql", spec.GetServedModel())
	testutil.ExpectEqual(t, "body for the server", `{"model":"sql","user":"u","prompt":"a"}`, string(spec.Body))
	testutil.ExpectEqual(t, "user that is stored without a usage log", "", spec.EndUser)
}

func TestLoRAPathSelectsOnlyListedAdapter(t *testing.T) {
	table := alias.NewTable(&config.Config{Pools: []config.Pool{
		{Model: "sim", Adapters: []string{"sql", "chat"}}, {Model: "other", Adapters: []string{"foreign"}},
	}})
	runWithFixture(t, Options{GetAliases: func() *alias.Table { return table }}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		send := func(model, adapter string) exchange {
			return f.sendPost("/v1/completions", `{"model":"`+model+`","prompt":"a","lora_path":"`+adapter+`"}`)
		}
		for _, model := range []string{"sim", "sql"} {
			assertFields(f, send(model, "sql").readBody(http.StatusOK), map[string]string{"model": `"sql"`})
		}
		for _, names := range [][2]string{{"sim", "unlisted"}, {"sim", "foreign"}, {"sim", "sim"}, {"chat", "sql"}} {
			body := send(names[0], names[1]).readBody(http.StatusBadRequest)
			assertFields(f, body, map[string]string{"error.param": `"lora_path"`})
		}
	})
}
