package gateway

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func TestUsageLogNumbersRequestsInOrderOfCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, f := t.TempDir(), newReplicaFixture(t)
		f.startVersionedServers(func(string, *http.Request) {})
		f.startReplica(versionedText + fmt.Sprintf("usage: {log_directory: %q}", directory))
		for _, tokenCount := range []int{200, 10} {
			f.requireResponse("http://localhost:1/v1/responses", fmt.Sprintf(
				`{"model":"sql","user":"u","background":true,"input":"a",%s}`,
				simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil)), "")
		}
		time.Sleep(20 * time.Second)
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		content, err := os.ReadFile(paths[0])
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "lines", `[[1,10,"u","sql","v1"],[2,200,"u","sql","v1"]]`,
			gjson.GetBytes(content, "..#.[sequence,output_tokens,user,model,pool]").Raw)
	})
}
