package simulation

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"

	"lengthwise/internal/admin"
)

const membersPath = "/admin/v1/replicas"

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
		_, err := r.cluster.fetchBody(call, callTimeout)
		return err
	}))
}
