package remote

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/request"
)

// reconnectTimeout is the time after the end of a link for which an operation without a replica waits for one. All links
// end after a pause of this process, and return within a handshake.
const reconnectTimeout = 250 * time.Millisecond

var errNoReplica = fmt.Errorf("no connected replica of the partition follows its leaders: %w", request.ErrUnavailable)

// routeTable is an immutable summary of the statuses of one partition's replicas.
type routeTable struct {
	// shards keeps its length while no replica is connected.
	shards []shardRoutes
	// preferredShards are those that can best take a request without a key.
	preferredShards []int
	// readyError and routableError are nil if any replica has no such error.
	readyError, routableError error
	// waitDeadline is the time until which a missing replica may still be connecting.
	waitDeadline time.Time
}

type shardRoutes struct {
	// current holds the replicas that can serve reads.
	current []*session
	// commander is the leader of term, or else a replica that can reach it. It is nil during an election.
	commander *session
	term      uint64
	// rank is higher if commander is the leader, and highest if that is also ready.
	rank int
}

func (previous *routeTable) rebuild(partition uint8, sessions []*session, hasLinkEnded bool) *routeTable {
	table := &routeTable{shards: make([]shardRoutes, len(previous.shards)), waitDeadline: previous.waitDeadline}
	if deadline := time.Now().Add(reconnectTimeout); hasLinkEnded && deadline.After(table.waitDeadline) {
		table.waitDeadline = deadline
	}
	var readyReasons, routableReasons []string
	for _, added := range sessions {
		if status := added.status; status.Partition == uint32(partition) {
			table.addReplica(added)
			readyReasons = append(readyReasons, status.UnreadyReason)
			routableReasons = append(routableReasons, status.UnroutableReason)
		}
	}
	table.readyError, table.routableError = combineReasons(readyReasons), combineReasons(routableReasons)
	table.selectPreferredShards()
	return table
}

func (table *routeTable) addReplica(added *session) {
	for shard, status := range added.status.Shards {
		if shard == len(table.shards) {
			table.shards = append(table.shards, shardRoutes{})
		}
		if !status.IsCurrent {
			continue
		}
		routes, rank := &table.shards[shard], 1
		routes.current = append(routes.current, added)
		if status.IsLeader && added.status.UnreadyReason == "" {
			rank = 3
		} else if status.IsLeader {
			rank = 2
		}
		if status.Term > routes.term || status.Term > 0 && status.Term == routes.term && rank > routes.rank {
			routes.commander, routes.term, routes.rank = added, status.Term, rank
		}
	}
}

func (table *routeTable) selectPreferredShards() {
	bestRank := 0
	for shard, routes := range table.shards {
		if routes.rank > bestRank {
			bestRank, table.preferredShards = routes.rank, nil
		}
		if routes.rank == bestRank {
			table.preferredShards = append(table.preferredShards, shard)
		}
	}
}

func combineReasons(reasons []string) error {
	switch {
	case len(reasons) == 0:
		return errNoReplica
	case slices.Contains(reasons, ""):
		return nil
	default:
		return errors.New(reasons[0])
	}
}

// getShard maps a shard that the partition lacks to one that it has, whose replica then reports the absence.
func (table *routeTable) getShard(shard int) shardRoutes {
	if len(table.shards) == 0 {
		return shardRoutes{}
	}
	return table.shards[shard%len(table.shards)]
}

// selectReader returns the shard's leader, which has each token first, unless that is avoided. It returns avoided only
// if no other replica is current, and nil if none is.
func (table *routeTable) selectReader(shard int, avoided *session) *session {
	routes := table.getShard(shard)
	if routes.rank > 1 && routes.commander != avoided && routes.commander.isOpen() {
		return routes.commander
	}
	var selected *session
	offset := rand.Int32()
	for step := range routes.current {
		if candidate := routes.current[(int(offset)+step)%len(routes.current)]; candidate.isOpen() {
			if selected = candidate; selected != avoided {
				break
			}
		}
	}
	return selected
}

// isDown reports whether an operation on shard should fail instead of waiting.
func (table *routeTable) isDown(shard int) bool {
	return len(table.getShard(shard).current) == 0 && !time.Now().Before(table.waitDeadline)
}
