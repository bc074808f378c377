package engine

import (
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestSingleUseFieldsReachOnlyFirstAttempt(t *testing.T) {
	for _, testCase := range []struct{ name, value, expectedRepetition string }{
		{"rid", `"a"`, ""},
		{"request_id", `"a"`, ""},
		{"bootstrap_room", "7", ""},
		{"kv_transfer_params", `{"do_remote_prefill":true,"remote_block_ids":[1]}`, ""},
		{"kv_transfer_params", `{"do_remote_decode":true}`, `{"do_remote_decode":true}`},
	} {
		server := startScriptedServer(t, respondWith(http.StatusInternalServerError, ""),
			sendStream(encodeTokens("a")+ending))
		pool := newTestPool(t, testOptions{Adapter: adapter.SGLang})
		state := newChatRequest(t, `,"`+testCase.name+`":`+testCase.value)
		requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
		requireSuccess(t, state.runAttempt(t, pool, server.URL))
		testutil.ExpectEqual(t, "first "+testCase.name, testCase.value,
			gjson.Get(server.getBodies()[0], testCase.name).Raw)
		testutil.ExpectEqual(t, "second "+testCase.name, testCase.expectedRepetition,
			gjson.Get(server.getLastBody(), testCase.name).Raw)
	}
}
