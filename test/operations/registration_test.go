package operations

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func TestSidecarsRegisterThroughAnyPartition(t *testing.T) {
	const sidecarSecret = "operations-sidecar-secret"
	f := startFixture(t, devcluster.Options{
		PartitionCount: 2, GatewayCount: 2, ServerCount: 3, SidecarCount: 3, SidecarSecret: sidecarSecret,
		EditConfig: func(generated *config.Config) {
			pool := &generated.Pools[0]
			pool.Servers, pool.Sources = pool.Servers[2:], []config.Source{{Registration: true}}
		},
	})
	waitForServers := func(description string, sidecars []*devcluster.Sidecar, slotCount int) {
		f.waitForPool(description, func(pool admin.PoolStatus) bool {
			return len(pool.Servers.URLs) == len(sidecars) && pool.Slots.Free == slotCount &&
				!slices.ContainsFunc(sidecars, func(sidecar *devcluster.Sidecar) bool {
					index := slices.Index(pool.Servers.URLs, sidecar.URL)
					return index < 0 || pool.Servers.States[index] != cell.ServerHealthy
				})
		})
	}
	// Whichever partition holds the pool, one of the sidecars registers through the other.
	for index, gateway := range f.Gateways {
		f.Sidecars[index].Kill()
		testutil.RequireNoError(t, f.Sidecars[index].StartWith(
			[]string{"--register", gateway.AdminURL, "--pool", "sim", "--slots", "3"}, []string{config.ClusterSecretVariable + "="}))
	}
	waitForServers("both sidecars have registered", f.Sidecars, 16+3+3)
	for _, gateway := range f.Gateways {
		gateway.Kill()
	}
	testutil.RequireNoError(t, f.StartGateways(t.Context()))
	waitForServers("the restarted replicas have all servers", f.Sidecars, 16+3+3)

	token, err := registration.DeriveToken(sidecarSecret)
	testutil.RequireNoError(t, err)
	adminURL := f.Gateways[0].AdminURL + "/admin/v1/"
	f.requireStatus(http.StatusUnauthorized, f.sendRequest(http.MethodGet, adminURL+"status", token, "", nil))
	f.requireStatus(http.StatusUnauthorized, f.sendRequest(http.MethodGet, adminURL+"registrations", token, "", nil))
	for key, expectedStatus := range map[string]int{
		"": http.StatusUnauthorized, sidecarSecret: http.StatusUnauthorized, token: http.StatusBadRequest,
	} {
		body := `[{"model": "other", "url": "` + f.Sidecars[0].URL + `"}]`
		f.requireStatus(expectedStatus, f.sendRequest(http.MethodPost, adminURL+"registrations", key, body, nil))
	}
	log := f.Sidecars[0].ReadLogTail()
	testutil.ExpectEqual(t, "the log reports the registration", true, strings.Contains(log, `"msg":"registered"`))
}

func TestSidecarRefusesIncompleteRegistrationFlags(t *testing.T) {
	t.Setenv(config.SidecarSecretVariable, "operations-sidecar-secret")
	f := fixture{&devcluster.Cluster{Gateways: []*devcluster.Gateway{{}}}, t}
	for flags, expected := range map[string]string{
		"--listen=127.0.0.1:1 --register=127.0.0.1:1":                       "missing [pool]",
		"--listen=127.0.0.1:1 --revision=v2":                                "unknown flag",
		"--listen=127.0.0.1:1 --zone=east":                                  "need --register",
		"--listen=0.0.0.0:1 --register=127.0.0.1:1 --pool=sim":              "set --advertise",
		"--listen=127.0.0.1:1 --register=127.0.0.1:1 --pool=sim --zone=a/b": "zone: expected a name",
		"--listen=127.0.0.1:1 --register=ftp://127.0.0.1:1 --pool=sim":      "invalid admin address",
	} {
		f.expectCommandError(expected, strings.Fields("sidecar --engine=http://127.0.0.1:1 "+flags)...)
	}
}
