package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

func (r *replica) fetchTimeline(id string) gjson.Result {
	return gjson.ParseBytes(r.cluster.requireStatus(httpCall{address: r.Admin, path: "/admin/v1/requests/" + id}, http.StatusOK).body)
}

// A reply of 200 tokens takes 6 s. Its client leaves at once, so only the log can show the hang.
func TestEveryReplicaShowsHangAsSilence(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		id := c.submitAndDisconnect("a", 200, "key")
		time.Sleep(2 * time.Second)
		c.setFaultsOfAllServers(simserver.Faults{Hang: true})
		time.Sleep(6 * time.Second)
		testutil.ExpectInRange(t, "silence during the hang", 5500, 6500, c.replicas[1].fetchTimeline(id).Get("breakdown.silent_ms").Float())
		time.Sleep(time.Second)
		c.setFaultsOfAllServers(simserver.Faults{})
		time.Sleep(10 * time.Second)
		c.restartReplicas()
		for _, r := range c.replicas {
			breakdown := r.fetchTimeline(id).Get("breakdown")
			testutil.ExpectInRange(t, "generation", 5500, 6500, breakdown.Get("generating_ms").Float())
			testutil.ExpectInRange(t, "silence", 6500, 7500, breakdown.Get("silent_ms").Float())
		}
	})
}

func TestTimelineNamesPausedReplicaOfClient(t *testing.T) {
	for _, pausesLeader := range []bool{false, true} {
		runScript(t, func(c *cluster, leader, entry *replica) {
			if pausesLeader {
				entry = leader
			}
			response, err := c.openCall(c.ctx, entry.buildKeyedStream("", simtext.Reply{Nonce: 1, TokenCount: 300}))
			c.requireNoError(err)
			defer response.Body.Close()
			time.Sleep(2 * time.Second)
			resume := entry.pauseProcess(nil)
			time.Sleep(5 * time.Second)
			resume()
			time.Sleep(3 * time.Second)
			timeline := entry.fetchTimeline(response.Header.Get("X-Request-Id"))
			explanation := timeline.Get("explanation").Str
			if !strings.Contains(explanation, "the loss of contact with replica "+entry.Name+".") || strings.Contains(explanation, "disconnect") {
				t.Errorf("expected an explanation that names only replica %s, actual %q", entry.Name, explanation)
			}
		})
	}
}
