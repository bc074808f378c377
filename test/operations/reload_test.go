package operations

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// secretFiles is a directory with one file for each variable.
type secretFiles struct {
	t         *testing.T
	directory string
}

// newSecretFiles returns the files of valueByVariable, and the environment that names them.
func newSecretFiles(t *testing.T, valueByVariable map[string]string) (files secretFiles, environment []string) {
	files = secretFiles{t, t.TempDir()}
	for variable, value := range valueByVariable {
		environment = append(environment, variable+"=", variable+config.FileVariableSuffix+"="+files.writeFile(variable, value))
	}
	return files, environment
}

func (files secretFiles) writeFile(name, content string) (path string) {
	path = filepath.Join(files.directory, name)
	testutil.RequireNoError(files.t, os.WriteFile(path, []byte(content+"\n"), 0o600))
	return path
}

// signalReload sends SIGHUP to every gateway and waits until each has logged one more line with message.
func (f fixture) signalReload(message string) {
	f.t.Helper()
	expectedCount := strings.Count(f.readLogs(), message) + len(f.Gateways)
	for _, gateway := range f.Gateways {
		gateway.SendSignal(syscall.SIGHUP)
	}
	testutil.WaitUntil(f.t, "every gateway logs "+message, func() bool { return strings.Count(f.readLogs(), message) == expectedCount })
}

func TestReloadAddsAndRemovesModelUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	stopAndCheck := f.startLoad(f.GetURLs())
	second := clientCall{model: "second"}
	f.requireStatus(http.StatusNotFound, f.sendCall(f.Gateways[0], second))
	var isBlocking atomic.Bool
	blocked, release := make(chan struct{}, 100), make(chan struct{})
	url := startServer(t, simserver.Options{Model: "second", TimeScale: timeScale}, func(request *http.Request) {
		if request.Header.Get("X-Request-Id") != "" && isBlocking.Load() {
			blocked <- struct{}{}
			<-release
		}
	})
	original := f.Config.Pools
	extended := append(slices.Clone(original), config.Pool{Model: "second", Slots: 4, Servers: []config.Server{{URL: url}}})
	deployPools := func(pools []config.Pool) {
		f.Config.Pools = pools
		testutil.RequireNoError(t, f.WriteConfig())
		f.signalReload(`"configuration reloaded"`)
	}
	waitUntilServed := func() {
		for _, gateway := range f.Gateways {
			testutil.WaitUntil(t, gateway.Name+" serves the model", func() bool { return f.sendCall(gateway, second).status == http.StatusOK })
		}
	}
	deployPools(extended)
	waitUntilServed()

	isBlocking.Store(true)
	accepted := f.startCall(f.Gateways[0], second)
	<-blocked
	deployPools(original)
	expectText(t, "model_not_found", f.requireStatus(http.StatusNotFound, f.sendCall(f.Gateways[1], second)).Raw)
	testutil.ExpectEqual(t, "pools in the status", 1, len(f.getStatus(f.Gateways[2]).Pools))
	close(release)
	f.requireStatus(http.StatusOK, <-accepted)

	isBlocking.Store(false)
	deployPools(extended)
	waitUntilServed()
	stopAndCheck()
}

func TestRemovedModelFinishesItsRequestsAfterCrashOfItsCell(t *testing.T) {
	const requestCount = 12
	f := startFixture(t, devcluster.Options{EditConfig: func(generated *config.Config) {
		kept, removed := generated.Pools[0], generated.Pools[0]
		kept.Model, kept.Servers, removed.Servers = "kept", kept.Servers[1:], removed.Servers[:1]
		generated.Pools = []config.Pool{kept, removed}
	}})
	var host int
	testutil.WaitUntil(t, "a replica hosts the cell", func() bool {
		host = slices.IndexFunc(f.Gateways, func(gateway *devcluster.Gateway) bool {
			status, err := gateway.GetStatus(t.Context())
			testutil.RequireNoError(t, err)
			return slices.Contains(status.Cells, devcluster.CellStatus{Model: "sim"})
		})
		return host >= 0
	})
	testutil.RequireNoError(t, f.Servers[0].SetFaults(t.Context(), throttled))
	var results []<-chan response
	for index := range requestCount { // The keys spread the requests over the shards.
		call := clientCall{tokenCount: 3000, headers: map[string]string{"Idempotency-Key": strconv.Itoa(index)}}
		results = append(results, f.startCall(f.Gateways[(host+1)%len(f.Gateways)], call))
	}
	testutil.WaitUntil(t, "all requests run", func() bool { return f.getServerStatus(f.Servers[0]).RunningCount == requestCount })
	f.Config.Pools = f.Config.Pools[:1]
	testutil.RequireNoError(t, f.WriteConfig())
	f.runCommand("reload")
	f.Gateways[host].Kill()
	testutil.RequireNoError(t, f.Servers[0].SetFaults(t.Context(), simserver.Faults{}))
	for _, result := range results {
		f.requireStatus(http.StatusOK, <-result)
	}
}

func TestReloadAppliesValidChangesOnly(t *testing.T) {
	files, environment := newSecretFiles(t, map[string]string{config.APIKeysVariable: "team:" + apiKey})
	f := startFixture(t, devcluster.Options{Environment: environment})
	gateway := f.Gateways[1]

	files.writeFile(config.APIKeysVariable, "team:new-key")
	testutil.RequireNoError(t, os.WriteFile(f.ConfigPath, []byte("pools:\n  - name: sim\n"), 0o600))
	f.signalReload(`lengthwise.yaml:2: pools[0].name: unknown key`)
	f.expectCommandError("3 of 3 replicas have not applied", "reload")
	expectText(t, `ready: reload failed: `+f.ConfigPath+`:2`, f.runCommand("replica", "list"))
	testutil.ExpectEqual(t, "replicas whose reload failed", 3, f.sumSeries("lengthwise_reload_failed"))
	f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{}))

	f.Config.Scheduler.MaxWait, f.Config.Retention.Results = 20*time.Second, time.Minute
	f.Config.Pools[0].Servers = f.Config.Pools[0].Servers[:1]
	testutil.RequireNoError(t, f.WriteConfig())
	files.writeFile(config.APIKeysVariable, "")
	f.signalReload("LENGTHWISE_API_KEYS is empty")
	testutil.ExpectEqual(t, "max_wait in milliseconds", 10000, f.getStatus(gateway).Pools[0].MaxWait)
	f.requireStatus(http.StatusUnauthorized, f.sendCall(gateway, clientCall{key: "new-key"}))

	files.writeFile(config.APIKeysVariable, "team:new-key")
	f.signalReload(`need a restart","replica"`)
	expectText(t, "needs a restart for retention.results", f.runCommand("replica", "list", "--admin", f.Gateways[2].AdminURL))
	f.waitForPool("the file applies", func(pool admin.PoolStatus) bool { return pool.MaxWait == 20000 && len(pool.Servers.URLs) == 1 })
	f.requireStatus(http.StatusUnauthorized, f.sendCall(gateway, clientCall{}))
	f.requireStatus(http.StatusOK, f.sendCall(gateway, clientCall{key: "new-key"}))

	shardCount := f.Config.ShardCount
	f.Config.Retention.Results, f.Config.ShardCount = 0, 40
	testutil.RequireNoError(t, f.WriteConfig())
	f.signalReload("the shard count is fixed when the cluster is founded")
	f.Config.ShardCount = shardCount
	testutil.RequireNoError(t, f.WriteConfig())
	expectText(t, "gw1 reloaded gw2 reloaded gw3 reloaded", f.runCommand("reload"))
	testutil.ExpectEqual(t, "replicas with a reload problem", 0, f.sumSeries("lengthwise_reload_failed")+f.sumSeries("lengthwise_restart_required"))
}

func TestReloadRotatesServerKey(t *testing.T) {
	var lastHeader atomic.Value
	url := startServer(t, simserver.Options{TimeScale: timeScale}, func(request *http.Request) {
		if request.Header.Get("X-Request-Id") != "" {
			lastHeader.Store(request.Header.Get("Authorization"))
		}
	})
	files, environment := newSecretFiles(t, map[string]string{"ENGINE_KEY": "initial"})
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerCount: 1, Environment: environment, EditConfig: func(generated *config.Config) {
		generated.Pools[0].APIKeyEnv, generated.Pools[0].Servers = "ENGINE_KEY", []config.Server{{URL: url}}
	}})
	for _, key := range []string{"first", "second"} {
		files.writeFile("ENGINE_KEY", key)
		f.runCommand("reload")
		f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[0], clientCall{}))
		testutil.ExpectEqual(t, "Authorization header", any("Bearer "+key), lastHeader.Load())
	}
}

// Each step restarts a replica before the others reload, so that it connects to peers that are one step behind.
func TestShortSecretRotatesUnderLoad(t *testing.T) {
	const shortSecret = "short"
	files, environment := newSecretFiles(t, map[string]string{config.ClusterSecretVariable: shortSecret, config.SecondarySecretVariable: clusterSecret})
	f := startFixture(t, devcluster.Options{Environment: environment})
	expectText(t, "a short cluster secret is still accepted", f.readLogs())
	stopAndCheck := f.startLoad(f.GetURLs()[:2])
	restarted := f.Gateways[2]

	files.writeFile(config.SecondarySecretVariable, "")
	f.signalReload("LENGTHWISE_CLUSTER_SECRET is too short")
	for _, secondarySecret := range []string{shortSecret, ""} {
		f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, f.Gateways[0].AdminURL+"/metrics", shortSecret, "", nil))
		files.writeFile(config.ClusterSecretVariable, clusterSecret)
		files.writeFile(config.SecondarySecretVariable, secondarySecret)
		f.restartGateway(restarted)
		f.runCommand("reload")
	}
	stopAndCheck()
	f.requireStatus(http.StatusUnauthorized, f.sendRequest(http.MethodGet, f.Gateways[0].AdminURL+"/metrics", shortSecret, "", nil))

	restarted.Kill()
	testutil.RequireNoError(t, restarted.StartWith(nil, []string{
		config.ClusterSecretVariable + "_FILE=" + files.writeFile("outdated", shortSecret),
		config.SecondarySecretVariable + "_FILE=" + files.writeFile("current", clusterSecret),
	}))
	testutil.WaitUntil(t, "the peers refuse the old secret", func() bool { return strings.Contains(f.readLogs(), "cluster secret mismatch") })
}

func TestReadTokenChangesNothing(t *testing.T) {
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerCount: 1, Environment: []string{config.ReadTokenVariable + "=" + readToken}})
	gateway := f.Gateways[0]
	for route, expected := range map[string]int{
		"GET /metrics": http.StatusOK, "GET /admin/v1/status": http.StatusOK, "GET /admin/v1/settings": http.StatusOK,
		"POST /admin/v1/settings": http.StatusForbidden, "POST /admin/v1/reload": http.StatusForbidden, "POST /admin/v1/replicas": http.StatusForbidden,
		"DELETE /admin/v1/replicas/gw1": http.StatusForbidden, "GET /debug/pprof/heap": http.StatusForbidden,
		"POST /admin/v1/replicas/gw1/backup": http.StatusForbidden,
	} {
		method, path, _ := strings.Cut(route, " ")
		f.requireStatus(expected, f.sendRequest(method, gateway.AdminURL+path, readToken, "", nil))
	}
	f.requireStatus(http.StatusUnauthorized, f.sendCall(gateway, clientCall{key: readToken}))
}

// writeCertificate writes a self-signed certificate for loopback and its key to one file.
func (files secretFiles) writeCertificate(serialNumber int64) (path string) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	testutil.RequireNoError(files.t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	testutil.RequireNoError(files.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	testutil.RequireNoError(files.t, err)
	return files.writeFile("listener.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func TestReloadReplacesCertificate(t *testing.T) {
	t.Parallel()
	files := secretFiles{t, t.TempDir()}
	path := files.writeCertificate(1)
	f := fixture{devclustertest.StartCluster(t, devcluster.Options{GatewayCount: 1, ServerCount: 1, EditConfig: func(generated *config.Config) {
		generated.TLS = config.ListenerTLS{CertFile: path, KeyFile: path}
	}}), t}
	files.writeCertificate(2)
	trust, err := config.UpstreamTLS{CAFile: path}.LoadConfig()
	testutil.RequireNoError(t, err)
	f.signalReload(`"configuration reloaded"`)
	files.writeFile("listener.pem", "truncated")
	f.signalReload("load tls.cert_file")
	for _, address := range []string{f.Config.Replicas[0].Listen, f.Config.Replicas[0].Admin} {
		connection, err := tls.Dial("tcp", address, trust)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "serial number at "+address, 2, connection.ConnectionState().PeerCertificates[0].SerialNumber.Int64())
		testutil.RequireNoError(t, connection.Close())
	}
}
