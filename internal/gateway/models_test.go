package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

func TestModelsReportTheirContextLength(t *testing.T) {
	const otherPools = `
  - {model: small, slots: 4, servers: ["http://small:8000"]}
  - {model: unknown, slots: 4, servers: ["http://absent:8000"]}
aliases: [{name: mixed, targets: [{model: sim, weight: 1}, {model: small, weight: 1}]}]`
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startServer("long", simserver.Options{ContextLength: 8192}, nil)
		f.startServer("short", simserver.Options{ContextLength: 4096}, nil)
		f.startServer("small", simserver.Options{Model: "small", ContextLength: 6000}, nil)
		expectFields := func(path, query, expected string) {
			t.Helper()
			_, body := f.sendCall("http://localhost:1/v1/models"+path, "", "")
			testutil.ExpectEqual(t, query, expected, gjson.Get(body, query).Raw)
		}
		const query = "data.#.[id,max_model_len]"
		f.startReplica(`pools:
  - {model: sim, slots: 4, servers: ["http://long:8000", "http://short:8000"]}` + otherPools)
		expectFields("", query, `[["sim",8192],["small",6000],["unknown"],["mixed",6000]]`)
		expectFields("/sim", "max_input_tokens", "8192")
		f.reloadConfig(`pools:
  - {model: sim, slots: 4, servers: ["http://short:8000"]}` + otherPools)
		time.Sleep(time.Second)
		expectFields("", query, `[["sim",4096],["small",6000],["unknown"],["mixed",4096]]`)
	})
}
