//go:build faults && linux

package faults

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/fleettest"
	"lengthwise/internal/tools/devcluster"
)

// firstPodPort is below the ports that the kernel and devcluster choose.
const firstPodPort = 4000

var changesFleet = flag.Bool("fleet", false, "run TestChangingFleet instead of the fault kinds")

func TestChangingFleet(t *testing.T) {
	if !*changesFleet {
		t.Skip("it needs -fleet, because one process has the network of one cluster")
	}
	h := &harness{t: t, random: rand.New(rand.NewPCG(*seed, 0))}
	namespaces, err := createNetwork(*replicaCount)
	h.requireNoError(err)
	options := fleettest.Options{Listen: func(address string) (net.Listener,
		error) {
		return net.Listen("tcp", address)
	}}
	for index := range fleettest.ChurnPodCount {
		options.Addresses = append(options.Addresses, fmt.Sprintf("%s:%d", serverHost, firstPodPort+index))
	}
	fleet := fleettest.Start(t, options)
	defer fleet.Close()
	h.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory: h.createOutputDirectory(), GatewayCount: *replicaCount, ServerURLs: []string{fleet.FormatURL(0)},
		ClusterSecret: clusterSecret, APIKeys: "faults:" + apiKey,
		Environment: []string{config.AllowPlaintextVariable + "=true"},
		EditConfig: func(generated *config.Config) {
			fleet.ConfigurePool(&generated.Pools[0])
			for index, replica := range generated.Replicas {
				generated.Replicas[index], err = replica.BindAddresses(formatGatewayHost(index))
				h.requireNoError(err)
			}
		},
		PrepareGatewayThread: func(index int) error { return enterNamespace(namespaces[index]) },
	})
	h.requireNoError(err)
	defer func() { h.requireNoError(h.Close()) }()
	fleet.Gateways = fleettest.Gateways{Client: &http.Client{}, APIKey: apiKey, ClusterSecret: clusterSecret}
	for _, gateway := range h.Gateways {
		fleet.Gateways.URLs = append(fleet.Gateways.URLs, gateway.URL)
		fleet.Gateways.AdminURLs = append(fleet.Gateways.AdminURLs, gateway.AdminURL)
	}
	fleet.WaitUntilHealthy()
	faults, faultCount := []func(gatewaySet) repairFunc{h.killGateways, h.isolateGateways}, 0
	fleet.RunChurn(*seed, func(*rand.Rand) {
		repair := faults[faultCount%len(faults)](h.selectLeaderOf(catalogservice.Shard))
		faultCount++
		time.Sleep(*faultDuration)
		repair()
		h.waitUntilRecovered()
	})
	t.Logf("the catalog's leader was killed or cut off %d times", faultCount)
}
