package simulation

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/admin"
)

const (
	membersPath = "/admin/v1/replicas"
	// membershipCallTimeout outlasts the 30 s for which a replica works on one call.
	membershipCallTimeout = 35 * time.Second
)

// removeMember takes the replica out of the cluster, before or after it dies. The repair adds it again with an empty disk.
func (r *replica) removeMember(random *rand.Rand) repairFunc {
	// In an outage, a restarted peer may need this replica's log position before any majority can remove it.
	if random.IntN(2) == 0 && !r.cluster.isOutage {
		r.killProcess(random)
	}
	r.sendToPeerAdmin(httpCall{method: http.MethodDelete, path: membersPath + "/" + r.Name}, random)
	restart := r.eraseDisk(random)
	return func() {
		restart()
		if body, err := json.Marshal(admin.NewMember(r.Replica)); r.cluster.checkNoError(err) {
			r.sendToPeerAdmin(httpCall{method: http.MethodPost, path: membersPath, body: string(body)}, random)
		}
	}
}

// sendToPeerAdmin repeats call on random peers until one answers 200.
func (r *replica) sendToPeerAdmin(call httpCall, random *rand.Rand) {
	r.cluster.checkNoError(waitUntilSuccess(func() error {
		call.address = drawElement(random, r.listPeerNames()...) + adminPort
		_, err := r.cluster.fetchBody(call, membershipCallTimeout)
		return err
	}))
}

func TestMemberIsRemovedThroughFollowerOverSlowLinks(t *testing.T) {
	runScript(t, func(c *cluster, _, follower *replica) {
		c.delayAllPeerLinks(300 * time.Millisecond)
		removed := c.claimReplica(nil, newRandom(c.Seed))
		call := httpCall{method: http.MethodDelete, address: follower.Admin, path: membersPath + "/" + removed.Name}
		_, err := c.fetchBody(call, membershipCallTimeout)
		c.requireNoError(err)
	})
}
