package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

// TestBackupRunbook follows docs/backup.md for the copy of a stopped replica's directory.
func TestBackupRunbook(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(generated *config.Config) { generated.ShardCount = 4 }})
	first, backupDirectory := f.Gateways[0], filepath.Join(t.TempDir(), "backup")
	savedCall := clientCall{headers: map[string]string{"Idempotency-Key": "saved"}}
	laterCall := clientCall{headers: map[string]string{"Idempotency-Key": "later"}}
	saved := f.requireStatus(http.StatusOK, f.sendCall(first, savedCall))
	f.runCommand("settings", "set", "max_wait=7s")

	testutil.RequireNoError(t, first.Terminate(testTimeout))
	testutil.RequireNoError(t, os.CopyFS(backupDirectory, os.DirFS(first.DataDirectory)))
	testutil.RequireNoError(t, first.Start())
	testutil.RequireNoError(t, first.WaitUntilReady(t.Context()))
	later := f.requireStatus(http.StatusOK, f.sendCall(first, laterCall))

	for _, gateway := range f.Gateways {
		gateway.Kill()
		testutil.RequireNoError(t, gateway.WipeData())
	}
	testutil.RequireNoError(t, os.CopyFS(first.DataDirectory, os.DirFS(backupDirectory)))
	testutil.RequireNoError(t, first.StartWith([]string{"--force-members", first.Name}, nil))
	testutil.RequireNoError(t, first.WaitUntilReady(t.Context()))
	for _, gateway := range f.Gateways[1:] {
		testutil.RequireNoError(t, gateway.Start())
		f.runCommand("replica", "add", gateway.Name, "--config", f.ConfigPath)
	}
	testutil.RequireNoError(t, first.Terminate(testTimeout))
	testutil.RequireNoError(t, first.Start())
	testutil.RequireNoError(t, first.WaitUntilReady(t.Context()))

	expectText(t, "7s", f.runCommand("settings", "show"))
	for _, gateway := range f.Gateways {
		testutil.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
		testutil.ExpectEqual(t, "response to the retry of a saved request", saved.Raw,
			f.sendCall(gateway, savedCall).Raw)
		url := gateway.URL + "/v1/requests/" + later.Get("id").Str
		f.requireStatus(http.StatusNotFound, f.sendRequest(http.MethodGet, url, apiKey, "", nil))
	}
	repeated := f.requireStatus(http.StatusOK, f.sendCall(first, laterCall))
	testutil.ExpectEqual(t, "a later request is generated again", true, repeated.Get("id").Str != later.Get("id").Str)
}
