//go:build faults && linux

// Package faults injects faults into real gateway and server processes under
// load, and checks the recorded history against the five promises. It runs in
// private user, network and mount namespaces, so it needs no privileges and
// changes nothing on the host. See docs/testing.md.
package faults

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

const namespaceVariable = "LENGTHWISE_FAULTS_IN_NAMESPACE"

var (
	replicaCount   = flag.Int("replicas", 5, "number of gateway replicas, at least 5")
	serverCount    = flag.Int("servers", 8, "number of 16-slot servers, at least 4; the arrival rate is proportional to it")
	sidecarCount   = flag.Int("sidecars", 0, "number of servers that have a sidecar")
	frontendCount  = flag.Int("frontends", 0, "number of front ends, through which all clients then go; 0 or at least 2")
	timeScale      = flag.Float64("time-scale", 5, "divide server costs and arrival times by this factor")
	tokensPerChunk = flag.Int("tokens-per-chunk", 1, "tokens in each chunk of the servers; more save CPU at a high time scale")
	coalescing     = flag.String("coalescing", "", "streams.coalescing; by default this load is too low for batches")
	loadFactor     = flag.Float64("load", 0.8, "arrival rate relative to the reference peak")
	engineName     = flag.String("engine", simserver.EnginePlain, "engine that the servers imitate; the gateways probe any but plain")
	faultPattern   = flag.String("faults", "", "inject only the fault kinds that match this regular expression")
	faultDuration  = flag.Duration("fault-duration", 3500*time.Millisecond, "time from a fault's injection to its repair")
	minFaultCount  = flag.Int("min-faults", 0, "repeat the fault kinds until this many faults were injected")
	minAcceptCount = flag.Int64("min-accepted", 0, "repeat the fault kinds until this many requests were accepted")
	seed           = flag.Uint64("seed", 1, "seed of the workload, the fault order and the targets")
	outputPath     = flag.String("output", "", "new directory that keeps the logs and histories (default: temporary, kept on failure)")
	// Enforcing the targets catches slow failover. It is off because a machine that runs other work adds
	// its own stalls; turn it on when the suite has the machine to itself. See journal/fault-suite.md.
	enforceStalls = flag.Bool("enforce-stalls", false, "fail if a stall exceeds the target of its fault kind")
)

// The main thread must stay in the router's network namespace, because the process ID names that namespace.
func init() { runtime.LockOSThread() }

func TestMain(m *testing.M) {
	if os.Getenv(namespaceVariable) != "" {
		os.Exit(m.Run())
	}
	if err := runInNamespaces(); err != nil {
		fmt.Fprintln(os.Stderr, "run the fault suite in private namespaces:", err)
		os.Exit(1)
	}
}

func runInNamespaces() error {
	binary, err := devcluster.FindBinary()
	if err != nil {
		return err
	}
	command := exec.Command("/proc/self/exe", os.Args[1:]...)
	command.Env = append(os.Environ(), namespaceVariable+"=1", devcluster.BinaryVariable+"="+binary)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	return command.Run()
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *oldBinary != "" {
		t.Skip("-old-binary selects TestUpgrade, and one process has the network of one cluster")
	}
	pattern, err := regexp.Compile(*faultPattern)
	if err != nil {
		t.Fatal(err)
	}
	kinds := slices.Concat(listFaultKinds(), listSidecarFaultKinds(), listFrontendFaultKinds(), listPartitionFaultKinds())
	kinds = slices.DeleteFunc(kinds, func(kind faultKind) bool { return !pattern.MatchString(kind.name) })
	if len(kinds) == 0 || *replicaCount < 5 || *serverCount < 4 {
		t.Fatalf("-faults=%q matches %d kinds, -replicas=%d, -servers=%d: expected at least 1, 5 and 4",
			*faultPattern, len(kinds), *replicaCount, *serverCount)
	}
	if *partitionCount < 0 || *partitionCount == 1 || *serverCount < 4**partitionCount {
		t.Fatalf("-partitions=%d with -servers=%d, expected 0, or 2 to a quarter of the servers", *partitionCount, *serverCount)
	}
	if *sidecarCount < 0 || *sidecarCount > *serverCount {
		t.Fatalf("-sidecars=%d, expected 0 to -servers=%d", *sidecarCount, *serverCount)
	}
	h := startHarness(t, "")
	stopArrivals := h.load.startBaseLoad()
	time.Sleep(warmUpDuration)
	h.saveOldData()
	time.Sleep(settleDuration)

	for index := 0; !t.Failed() && (index < max(len(kinds), *minFaultCount) || h.load.acceptedCount.Load() < *minAcceptCount); index++ {
		if index%len(kinds) == 0 {
			kinds = selectRandom(h.random, kinds, len(kinds))
		}
		h.runFault(kinds[index%len(kinds)])
	}
	if !t.Failed() {
		h.runFault(faultKind{name: "never-healing", inject: (*harness).injectPermanentFaults, stallTarget: silentStallTarget})
	}
	stopArrivals()
	h.load.runs.Wait()
	h.checkHistories()
}
