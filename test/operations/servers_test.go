package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func (f fixture) waitForNewAttempts(server *devcluster.Server) {
	f.t.Helper()
	initialCount := f.getServerStatus(server).StartedCount
	testutil.WaitUntil(f.t, server.Name+" starts attempts", func() bool { return f.getServerStatus(server).StartedCount >= initialCount+5 })
}

// expectNoNewAttempts requires that idle starts nothing while active works.
func (f fixture) expectNoNewAttempts(idle, active *devcluster.Server) {
	f.t.Helper()
	before := f.getServerStatus(idle)
	f.waitForNewAttempts(active)
	if after := f.getServerStatus(idle); before.RunningCount > 0 || after.StartedCount != before.StartedCount {
		f.t.Errorf("expected an idle %s, actual %+v and then %+v", idle.Name, before, after)
	}
}

func TestServerCommandsUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(generated *config.Config) { generated.Pools[0].Servers = generated.Pools[0].Servers[:1] }})
	listed, added := f.Servers[0], f.Servers[1]
	stopAndCheck := f.startLoad(f.GetURLs())
	f.expectCommandError("no server left", "server", "drain", listed.URL)
	f.expectCommandError("in no selected pool", "server", "remove", added.URL)

	f.runCommand("server", "add", added.URL+"/v1/", "--slots", "12")
	f.waitForNewAttempts(added)
	expectText(t, listed.URL+" draining 0 0", f.runCommand("server", "drain", listed.URL))
	expectText(t, "Servers draining: "+listed.URL, f.runCommand("status"))
	f.expectNoNewAttempts(listed, added)

	f.runCommand("server", "add", listed.URL)
	f.waitForNewAttempts(listed)
	f.runCommand("server", "remove", added.URL)
	f.expectNoNewAttempts(added, listed)
	if list := f.runCommand("server", "list"); strings.Contains(list, added.URL) || !strings.Contains(list, listed.URL) {
		t.Errorf("expected only %s, actual:\n%s", listed.URL, list)
	}
	stopAndCheck()
}

func TestServersFileIsReloadedUnderLoad(t *testing.T) {
	path := filepath.Join(t.TempDir(), "servers.yaml")
	writeServers := func(content string) { testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600)) }
	f := startFixture(t, devcluster.Options{EditConfig: func(generated *config.Config) {
		pool := &generated.Pools[0]
		writeServers("- " + pool.Servers[0].URL)
		pool.Servers, pool.ServersFile = nil, path
	}})
	stopAndCheck := f.startLoad(f.GetURLs())

	writeServers("- [unterminated")
	f.waitForPool("the status names the invalid file", func(pool admin.PoolStatus) bool {
		return strings.Contains(pool.SourceError, path)
	})
	testutil.WaitUntil(t, "a replica logs it", func() bool { return strings.Contains(f.readLogs(), "server discovery failed") })
	f.waitForNewAttempts(f.Servers[0])

	writeServers(fmt.Sprintf("\ufeff- %s/\r\n", f.Servers[1].URL))
	f.waitForPool("only the second server remains", func(pool admin.PoolStatus) bool { return slices.Equal(pool.Servers.URLs, []string{f.Servers[1].URL}) })
	f.expectNoNewAttempts(f.Servers[0], f.Servers[1])
	stopAndCheck()
}
