//go:build faults

package operations

import (
	"flag"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/workload"
)

var (
	replicaCount     = flag.Int("replicas", 20, "number of replicas of the rolling restart")
	serverCount      = flag.Int("servers", 16, "number of 16-slot servers of the rolling restart; the arrival rate is proportional to it")
	restartTimeScale = flag.Float64("time-scale", 4, "divide server costs and arrival times of the rolling restart by this factor")
	shutdownGrace    = flag.Duration("shutdown-grace", 2*time.Second, "shutdown_grace of the rolling restart")
	seed             = flag.Uint64("seed", 1, "seed of the rolling restart's workload")
)

// TestRollingRestartUnderBurst restarts one replica after another while requests arrive, and repeats the workload until each has restarted.
func TestRollingRestartUnderBurst(t *testing.T) {
	f := startFixture(t, devcluster.Options{
		GatewayCount: *replicaCount, ServerCount: *serverCount, TimeScale: *restartTimeScale,
		EditConfig: func(generated *config.Config) { generated.ShutdownGrace = *shutdownGrace },
	})
	burst := workload.Options{
		Name: workload.Burst, Seed: *seed, Scale: float64(*serverCount) / workload.ReferenceServerCount, TimeScale: *restartTimeScale,
		WarmUp: 4 * time.Minute, Peak: time.Minute, Recovery: 3 * time.Minute,
	}
	arrivalDuration := time.Duration(float64(burst.WarmUp+burst.Peak+burst.Recovery) / burst.TimeScale)
	for restartCount := 0; restartCount < *replicaCount && !t.Failed(); burst.Seed++ {
		start, finished := time.Now(), make(chan *history.History, 1)
		go func() { finished <- f.runWorkload(f.GetURLs(), burst) }()
		f.waitForNewAttempts(f.Servers[0])
		for ; time.Since(start) < arrivalDuration; restartCount++ {
			f.restartGateway(f.Gateways[restartCount%*replicaCount])
		}
		result := f.checkHistory(<-finished)
		t.Logf("%d restarts so far\n%s", restartCount, result)
		testutil.RequireNoError(t, result.Report.WriteTable(t.Output()))
	}
}
