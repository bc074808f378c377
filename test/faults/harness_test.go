//go:build faults && linux

package faults

import (
	"context"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	warmUpDuration = 4 * time.Second
	// settleDuration separates a fault's recovery from the next fault.
	settleDuration  = 1500 * time.Millisecond
	recoveryTimeout = time.Minute
	pollInterval    = 5 * time.Millisecond

	keepAliveInterval = 500 * time.Millisecond
	apiKey            = "fault-suite-api-key"
)

// harness is a cluster under load. Only the test's goroutine calls its methods.
type harness struct {
	*devcluster.Cluster
	t          *testing.T
	random     *rand.Rand
	disks      []syncInterceptor
	load       *loadGenerator
	injections []injection
	outages    []checker.Interval
	// targetPartition is the index of the partition from which the current fault takes its targets.
	targetPartition int
}

// injection is one occurrence of a fault kind.
type injection struct {
	kind faultKind
	// recoveryTime is when every process was ready again.
	startTime, injectedTime, repairTime, recoveryTime time.Time
}

const clusterSecret = "fault-suite-cluster-secret-0123456789"

// startHarness runs the gateways from gatewayBinary, or from the current build if that is empty.
func startHarness(t *testing.T, gatewayBinary string) *harness {
	h := &harness{t: t, random: rand.New(rand.NewPCG(*seed, 0)), disks: make([]syncInterceptor, countGateways())}
	directory := h.createOutputDirectory()
	h.mountResizableDisk(directory)
	namespaces, err := createNetwork(countGateways())
	h.requireNoError(err)
	h.Cluster, err = devcluster.Start(t.Context(), devcluster.Options{
		Directory: directory, GatewayCount: countGateways(), PartitionCount: *partitionCount,
		ServerCount: *serverCount, ServerHost: serverHost, TimeScale: *timeScale,
		GatewayBinary: gatewayBinary, SidecarCount: *sidecarCount, SidecarSecret: sidecarSecret,
		FrontendCount: *frontendCount, FrontendSecret: frontendSecret,
		ClusterSecret: clusterSecret, APIKeys: "faults:" + apiKey,
		Environment:     []string{config.AllowPlaintextVariable + "=true"},
		ServerArguments: []string{"--tokens-per-chunk", strconv.Itoa(*tokensPerChunk), "--engine", *engineName},
		EditConfig: func(generated *config.Config) {
			generated.Streams.KeepAlive, generated.Limits.MinFreeDisk = keepAliveInterval, minFreeDiskBytes
			generated.Streams.Coalescing = *coalescing
			if gatewayBinary == "" { // An upgrade reads its first results again at its end.
				generated.Retention.Results = 3 * retryTimeout
			}
			if pool := &generated.Pools[0]; *engineName != simserver.EnginePlain {
				pool.Continuation, pool.ReasoningContinuation = "auto", "auto"
			}
			for index, replica := range generated.Replicas {
				generated.Replicas[index], err = replica.BindAddresses(formatGatewayHost(index))
				h.requireNoError(err)
			}
		},
		PrepareGatewayThread: func(index int) error {
			if err := enterNamespace(namespaces[index]); err != nil {
				return err
			}
			return h.disks[index].installFilter()
		},
	})
	h.requireNoError(err)
	t.Cleanup(func() { h.requireNoError(h.Close()) })
	h.load = newLoadGenerator(t, h.Cluster)
	h.load.kinds = workload.GetMixedKindShares()
	return h
}

func (h *harness) createOutputDirectory() string {
	if *outputPath != "" {
		h.requireNoError(os.Mkdir(*outputPath, 0o700))
		return *outputPath
	}
	directory, err := os.MkdirTemp("", "lengthwise-faults-")
	h.requireNoError(err)
	h.t.Cleanup(func() {
		if h.t.Failed() {
			h.t.Logf("the logs and histories are in %s", directory)
		} else {
			h.requireNoError(os.RemoveAll(directory))
		}
	})
	return directory
}

// runFault injects a fault, repairs it and requires that every process becomes ready.
func (h *harness) runFault(kind faultKind) {
	current := injection{kind: kind, startTime: time.Now()}
	h.logEvent("fault %d: %s (%d requests accepted so far)", len(h.injections)+1, kind.name, h.load.acceptedCount.Load())
	h.drawTargetPartition()
	stopTracking := h.trackOutage(kind)
	repair := kind.inject(h)
	current.injectedTime = time.Now()
	time.Sleep(*faultDuration)
	if repair != nil {
		h.logEvent("repair")
		current.repairTime = time.Now()
		repair()
		h.waitUntilRecovered()
		current.recoveryTime = time.Now()
	}
	stopTracking()
	h.injections = append(h.injections, current)
	time.Sleep(settleDuration)
}

// waitUntilRecovered also reports every process that has exited by itself.
func (h *harness) waitUntilRecovered() {
	ctx, cancel := context.WithTimeout(h.t.Context(), recoveryTimeout)
	defer cancel()
	for _, server := range h.Servers {
		h.requireNoError(server.WaitUntilReady(ctx))
	}
	for _, sidecar := range h.Sidecars {
		h.requireNoError(sidecar.WaitUntilReady(ctx))
	}
	for _, gateway := range h.Gateways {
		if err := gateway.WaitUntilReady(ctx); err != nil {
			h.t.Error(err) // Not fatal, so that the histories are still checked.
			return
		}
	}
	for _, frontend := range h.Frontends {
		h.requireNoError(frontend.WaitUntilReady(ctx))
	}
}

func (h *harness) logEvent(format string, arguments ...any) {
	h.t.Helper()
	h.t.Logf(time.Now().Format("15:04:05.000 ")+format, arguments...)
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	testutil.RequireNoError(h.t, err)
}

func (h *harness) waitUntil(description string, condition func() bool) {
	h.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			h.t.Fatalf("timeout of %s while waiting until %s", recoveryTimeout, description)
		}
	}
}

// selectRandom returns count distinct elements in random order.
func selectRandom[Element any](random *rand.Rand, elements []Element, count int) []Element {
	shuffled := slices.Clone(elements)
	random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled[:count]
}
