//go:build faults && linux

package overload

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
)

const (
	// minCoreCount leaves the load generator and the servers enough CPU to outrun the replicas.
	minCoreCount = 4
	// minGroupSize is the least number of cores of a test that runs beside others, and maxGroupCount that of such tests.
	minGroupSize, maxGroupCount = 6, 4
	childVariable               = "LENGTHWISE_OVERLOAD_TEST_CHILD"
)

// getCoreGroups returns the unused parts of this process's cores.
var getCoreGroups = sync.OnceValue(func() chan *unix.CPUSet {
	var allCores unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allCores) // An empty set fails SchedSetaffinity.
	cores := listCores(&allCores)
	groupCount := min(max(len(cores)/minGroupSize, 1), maxGroupCount)
	groups := make(chan *unix.CPUSet, groupCount)
	for index := range groupCount {
		groups <- buildCoreSet(cores[index*len(cores)/groupCount : (index+1)*len(cores)/groupCount])
	}
	return groups
})

func listCores(set *unix.CPUSet) (cores []int) {
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func buildCoreSet(cores []int) *unix.CPUSet {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return &set
}

// runOnOwnCores runs test in parallel with other such tests, in a process that shares no core and no descriptor limit
// with them.
func runOnOwnCores(t *testing.T, test func()) {
	if os.Getenv(childVariable) != "" {
		test()
		return
	}
	t.Parallel()
	cores := <-getCoreGroups()
	defer func() { getCoreGroups() <- cores }()
	if cores.Count() < minCoreCount {
		t.Skipf("core count=%d, expected at least %d", cores.Count(), minCoreCount)
	}
	runInChild(t, cores)
}

// runOnAllCores runs test alone.
func runOnAllCores(t *testing.T, test func()) {
	if os.Getenv(childVariable) != "" {
		test()
		return
	}
	var cores unix.CPUSet
	testutil.RequireNoError(t, unix.SchedGetaffinity(0, &cores))
	runInChild(t, &cores)
}

func runInChild(t *testing.T, cores *unix.CPUSet) {
	child := newChildCommand(t, childVariable, "-test.v", "-test.run=^"+t.Name()+"$")
	runtime.LockOSThread() // The child inherits the affinity of this thread, which ends with the test.
	testutil.RequireNoError(t, unix.SchedSetaffinity(0, cores))
	output, err := child.CombinedOutput()
	t.Logf("on cores %v:\n%s", listCores(cores), output)
	collectVerdicts(t.Name(), output)
	testutil.RequireNoError(t, err)
}

// reserveReplicaCores moves this process, and so its children, off the cores that it returns, until the test ends.
func reserveReplicaCores(t *testing.T, coreCount int) unix.CPUSet {
	var allCores unix.CPUSet
	testutil.RequireNoError(t, unix.SchedGetaffinity(0, &allCores))
	if allCores.Count() < minCoreCount {
		t.Skipf("core count=%d, expected at least %d", allCores.Count(), minCoreCount)
	}
	cores := listCores(&allCores)
	setProcessAffinity(t, buildCoreSet(cores[coreCount:]))
	t.Cleanup(func() { setProcessAffinity(t, &allCores) })
	return *buildCoreSet(cores[:coreCount])
}

func setProcessAffinity(t *testing.T, cores *unix.CPUSet) {
	threads, err := os.ReadDir("/proc/self/task")
	testutil.RequireNoError(t, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		testutil.RequireNoError(t, err)
		_ = unix.SchedSetaffinity(threadID, cores) // It fails only for a thread that has exited.
	}
}
