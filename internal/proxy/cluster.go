package proxy

import (
	"errors"
	"slices"
	"time"
)

// Keys and request IDs are valid in one cluster only, so a proxy uses one, even if its URLs lead to several.

// clusterReplacementDelay is the time without an answer from the proxy's cluster after which another can replace it.
const clusterReplacementDelay = 5 * time.Second

var errOtherCluster = errors.New("replica belongs to another cluster than the one in use; list only one cluster in --url")

// clusterSelection is guarded by pool.mutex.
type clusterSelection struct {
	// id is empty until a replica has named its cluster.
	id string
	// isInUse is set once a call has named id.
	isInUse bool
	// answerTime is when a replica of that cluster last answered a probe.
	answerTime time.Time
}

// recordClusterLocked takes the cluster that a probe's answer named, or "" if there was no answer or no name.
func (pool *pool) recordClusterLocked(probed *replica, clusterID string) {
	selection, configured := &pool.cluster, pool.replicas[:len(pool.options.URLs)]
	probed.clusterID = clusterID
	namesOtherCluster := func(known *replica) bool { return known.clusterID != clusterID }
	switch {
	case !selection.isInUse: // The order of the URLs decides, so that the proxies of one application agree.
		if index := slices.IndexFunc(configured, func(known *replica) bool { return known.clusterID != "" }); index >= 0 {
			selection.id, selection.answerTime = configured[index].clusterID, time.Now()
		}
	case clusterID == selection.id:
		selection.answerTime = time.Now()
	case clusterID != "" && time.Since(selection.answerTime) >= clusterReplacementDelay &&
		!slices.ContainsFunc(configured, namesOtherCluster):
		pool.options.Logger.Warn("every URL now leads to another cluster, which replaces the one in use")
		selection.id, selection.answerTime = clusterID, time.Now()
	}
	for _, known := range pool.replicas {
		known.isInOtherCluster = known.clusterID != "" && known.clusterID != selection.id ||
			known.clusterID == "" && known.isInOtherCluster
	}
}

// useClusterLocked returns the cluster that a new attempt names, or "".
func (pool *pool) useClusterLocked() string {
	pool.cluster.isInUse = pool.cluster.id != ""
	return pool.cluster.id
}
