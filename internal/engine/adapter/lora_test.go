package adapter

import (
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestEachEngineGetsAdapterInFieldThatItReads(t *testing.T) {
	for _, testCase := range []struct {
		engine                 *Adapter
		name, fields, expected string
	}{
		{SGLang, "sql", "", `["sql","sql"]`},
		{SGLang, "sql", `,"lora_path":null`, `["sql","sql"]`},
		{SGLang, "base:sql", "", `["base:sql"]`},
		{VLLM, "sql", "", `["sql"]`},
	} {
		spec := &request.Spec{Adapter: testCase.name}
		spec.Body = []byte(`{"model":"` + testCase.name + `"` + testCase.fields + `}`)
		body, err := testCase.engine.BuildBody(Request{Spec: spec}, nil)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, testCase.engine.Name+": model and lora_path", testCase.expected,
			gjson.GetBytes(body.Data, "[model,lora_path]").Raw)
	}
}
