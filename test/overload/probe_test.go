//go:build faults && linux

package overload

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/testutil"
)

const (
	probeVariable = "LENGTHWISE_OVERLOAD_TEST_PROBE"
	// probeInterval leaves the probe about 1% of its core.
	probeInterval = 40 * time.Millisecond
)

var (
	theftShare = flag.Float64("theft", 0, "share of the replicas' cores to take away during half of the time; needs root")
	theftPause = flag.Duration("theft-pause", 0, "also stop those cores for this long, every 10 s on average; needs root")
)

// startProbe starts a process that times a fixed piece of work on core, and passes each CPU time to record. A busy
// sibling of a hyperthread slows a core down by up to a half, and no counter of the kernel shows that.
func startProbe(t *testing.T, core int, record func(time.Duration)) (processID int) {
	probe := newChildCommand(t, probeVariable)
	probe.Stderr = os.Stderr
	output, err := probe.StdoutPipe()
	testutil.RequireNoError(t, err)
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The probe inherits the affinity of this thread, and ends with it.
		err := unix.SchedSetaffinity(0, buildCoreSet([]int{core}))
		if err == nil {
			err = probe.Start()
		}
		if started <- err; err == nil {
			_ = probe.Wait() // The end of the test kills it.
		}
	}()
	testutil.RequireNoError(t, <-started)
	go func() {
		for duration := time.Duration(0); binary.Read(output, binary.NativeEndian, &duration) == nil; {
			record(duration)
		}
	}()
	return probe.Process.Pid
}

// newChildCommand runs this executable with its flags, and with variable set.
func newChildCommand(t *testing.T, variable string, arguments ...string) *exec.Cmd {
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, "-"+set.Name+"="+set.Value.String())
		}
	})
	executable, err := os.Executable()
	testutil.RequireNoError(t, err)
	child := exec.CommandContext(t.Context(), executable, arguments...)
	child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	return child
}

// runProbe is the main function of a probe.
func runProbe() {
	if *theftShare > 0 || *theftPause > 0 {
		go stealCore()
	}
	runtime.LockOSThread()
	document := []byte("[" + strings.Repeat(`{"role":"user","content":"Hello, world","index":12345},`, 4) + "0]")
	sockets, _ := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	timeWork := func(repetitionCount int) time.Duration {
		startTime := readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID)
		for range repetitionCount {
			var decoded []any
			_, _ = unix.Write(sockets[0], document)
			_, _ = unix.Read(sockets[1], document)
			_ = json.Unmarshal(document, &decoded)
		}
		return readCPUClock(unix.CLOCK_THREAD_CPUTIME_ID) - startTime
	}
	for err := error(nil); err == nil; time.Sleep(probeInterval) {
		timeWork(4) // It fills the caches, so that the result does not depend on what the replicas do.
		err = binary.Write(os.Stdout, binary.NativeEndian, timeWork(12))
	}
}

// stealCore imitates a hypervisor. It takes the core in bursts, at a priority that no other thread can interrupt.
func stealCore() {
	const meanBurst, meanPeriod = 15 * time.Millisecond, 10 * time.Second
	runtime.LockOSThread()
	if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0); err != nil {
		fmt.Fprintln(os.Stderr, "take a real-time priority:", err)
		os.Exit(1)
	}
	spin := func(duration time.Duration) {
		for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		}
	}
	for isStealing := false; ; isStealing = !isStealing {
		for endTime := time.Now().Add(meanPeriod/2 + rand.N(meanPeriod)); time.Now().Before(endTime); {
			burst := rand.N(2 * meanBurst)
			if isStealing && *theftShare > 0 {
				spin(burst)
				burst = time.Duration(float64(burst) * (1 / *theftShare - 1))
			}
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(burst))), nil)
		}
		spin(*theftPause)
	}
}
