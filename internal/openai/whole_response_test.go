package openai

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestOnlyKnownFieldsLetUnstreamedRequestRunAsStream(t *testing.T) {
	for body, expected := range map[string]Traits{
		buildChatBody(`,"temperature":0.5,"max_tokens":9,"stop":"a","user":"u"`): 0,
		buildChatBody(`,"tools":[],"logprobs":false,"vendor":null,"best_of":1`):  0,
		buildChatBody(`,"stream":true,"tools":[{}],"logprobs":true`):             0,
		buildChatBody(`,"tools":[{}]`):                                           TraitWholeResponse,
		buildChatBody(`,"tools":[{}],"tool_choice":"required"`):                  TraitWholeResponse,
		buildChatBody(`,"logprobs":true`):                                        TraitWholeResponse,
		buildChatBody(`,"prompt_logprobs":0`):                                    TraitWholeResponse,
		`{"model":"m","prompt":[1,2],"echo":true,"logprobs":1,"max_tokens":0}`:   TraitWholeResponse,
		buildChatBody(`,"vendor":false`):                                         TraitUnknownField,
	} {
		actual := Traits(requireValid(t, body).BuildSpec("caller").Traits) & (TraitWholeResponse | TraitUnknownField)
		testutil.ExpectEqual(t, body, expected, actual)
	}
}

func TestValuesThatOnlySGLangAcceptsReachServer(t *testing.T) {
	requireValid(t, buildChatBody(`,"temperature":2.5`))
	requireValid(t, `{"model":"m","messages":[{"role":"user","content":"a"},{"role":"latest_reminder","content":"b"}]}`)
}
