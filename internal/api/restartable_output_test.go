package api

import (
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"lengthwise/internal/testing/testutil"
)

func TestNoReaderSeesOutputOfUnstreamedRequestBeforeItsResult(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		answers := make(chan exchange, 1)
		go func() {
			answers <- f.sendPost("/v1/chat/completions", `{"model":"sim","messages":[{"role":"user","content":"a"}]}`)
		}()
		synctest.Wait()
		stored := f.backend.getLatest()
		stored.appendTokens("discarded")
		status := f.sendGet(f.getRequestPath()).readBody(http.StatusOK)
		assertFields(f, status, map[string]string{"output_text": `""`, "output_tokens": "1"})
		streams := make(chan string, 1)
		go func() { streams <- f.sendGet(f.getRequestPath() + "/stream").readBody(http.StatusOK) }()
		synctest.Wait()
		stored.applyChange(func() { stored.committed.Output, stored.committed.TokenCount = nil, 0 })
		stored.appendTokens("a much longer second reply")
		stored.setSuccess()
		for _, body := range []string{<-streams, (<-answers).readBody(http.StatusOK)} {
			testutil.ExpectEqual(f, "has the first reply", false, strings.Contains(body, "discarded"))
			testutil.ExpectEqual(f, "has the second", true, strings.Contains(body, "a much longer second reply"))
		}
	})
}
