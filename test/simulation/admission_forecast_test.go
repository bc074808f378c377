package simulation

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

// Prefills go from 0.3 s to 3 s once the requests are queued.
func TestQueueSurvivesSlowdownOfPrefills(t *testing.T) {
	expectQueueToSurviveSlowdownOfPrefills(t, "")
	expectQueueToSurviveSlowdownOfPrefills(t, streamField)
}

func expectQueueToSurviveSlowdownOfPrefills(t *testing.T, fields string) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		var slowdownFactor atomic.Int64
		slowdownFactor.Store(1)
		c.servers[0].replaceProcess(func(writer http.ResponseWriter, _ []byte) {
			timing.Sleep(c.ctx, time.Duration(slowdownFactor.Load())*300*time.Millisecond)
			writeDelta(writer, `{"content":"a"}`)
			writeFinishReason(writer, "stop")
		})
		time.Sleep(3 * time.Second)
		for range 10 {
			c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
		}
		for index := range 20 {
			c.clients.Go(func() { c.checkNoError(c.checkCompletedOrRefused(fmt.Sprint(index), fields)) })
		}
		time.Sleep(200 * time.Millisecond)
		slowdownFactor.Store(10)
		c.clients.Wait()
	})
}

// The requests arrive while both replies are text. Before their quanta end, they turn to reasoning that this pool
// cannot continue.
func TestQueueSurvivesRepliesThatBecomePinned(t *testing.T) {
	runWithRepliesThatBecomePinned(t, func(c *cluster) {
		time.Sleep(1800 * time.Millisecond)
		c.clients.Go(func() { c.checkNoError(c.checkCompletedOrRefused("d", streamField)) })
		c.checkNoError(c.checkCompletedOrRefused("c", ""))
		c.clients.Wait()
	})
}

// The stream has been accepted for its keep-alives when that happens.
func TestAcceptedStreamSurvivesRepliesThatBecomePinned(t *testing.T) {
	runWithRepliesThatBecomePinned(t, func(c *cluster) {
		testutil.ExpectKnownBug(c.t, `start_timeout`, c.checkCompletedOrRefused("c", streamField))
	})
}

func runWithRepliesThatBecomePinned(t *testing.T, script func(c *cluster)) {
	configure := func(c *cluster) { c.config.Pools[0].Scheduler.QuantumTokenCount = 100 }
	runConfiguredScript(t, 1, configure, func(c *cluster) {
		c.servers[0].replaceProcess(func(writer http.ResponseWriter, _ []byte) {
			for index := 0; index < 600 && timing.Sleep(c.ctx, 30*time.Millisecond); index++ {
				if index < 80 {
					writeDelta(writer, `{"content":" a"}`)
				} else {
					writeDelta(writer, `{"reasoning_content":" a"}`)
				}
			}
			writeFinishReason(writer, "stop")
		})
		time.Sleep(3 * time.Second)
		c.submitReply("a", "", 600)
		c.submitReply("b", "", 600)
		script(c)
	})
}

// The request follows another that has already met the fault.
func TestPoolThatBeginsToFailAcceptsNoRequest(t *testing.T) {
	for name, testCase := range map[string]struct {
		faults simserver.Faults
		delay  time.Duration
	}{
		"500":  {simserver.Faults{ErrorStatus: http.StatusInternalServerError}, 100 * time.Millisecond},
		"503":  {simserver.Faults{ErrorStatus: http.StatusServiceUnavailable}, 100 * time.Millisecond},
		"hang": {simserver.Faults{Hang: true}, time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, 2, func(*cluster) {}, func(c *cluster) {
				c.requireStatus(c.replicas[0].buildShortRequest(), http.StatusOK)
				c.setFaultsOfAllServers(testCase.faults)
				c.submitReply("a", "", 5)
				time.Sleep(testCase.delay)
				c.clients.Go(func() { c.checkNoError(c.checkCompletedOrRefused("c", streamField)) })
				c.checkNoError(c.checkCompletedOrRefused("b", ""))
				c.clients.Wait()
			})
		})
	}
}
