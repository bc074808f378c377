package replication

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/replication/schema"
)

func TestRepeatedProbeIsLoadedFromDiskOnce(t *testing.T) {
	recipient := &follower{peer: &peer{confirmTime: heartbeatInterval}}
	s := &shard{
		node:       &Node{loads: newQueue[messageLoad]()},
		log:        &shardLog{base: &schema.Base{}, locations: []entryLocation{{term: 1, sequence: 1, size: 10}, {term: 1, sequence: 2, size: 10}}},
		leadership: &leadership{followers: map[uint64]*follower{2: recipient}},
	}
	queueAppends := func(previousIndexes ...uint64) (queuedIndexes []uint64) {
		for _, index := range previousIndexes {
			s.sendAppend(&raftpb.Message{To: new(uint64(2)), Index: &index, Entries: []*raftpb.Entry{s.log.getEntry(index + 1)}})
		}
		s.node.loads.drain(func(loads []messageLoad) {
			for _, load := range loads {
				queuedIndexes = append(queuedIndexes, load.message.GetIndex())
				recipient.loadCount--
			}
		})
		return queuedIndexes
	}
	if actual := queueAppends(0, 0, 0, 1); !slices.Equal(actual, []uint64{0, 1}) {
		t.Errorf("queued appends: expected indexes [0 1], actual %v", actual)
	}
	if actual := queueAppends(1); len(actual) != 1 {
		t.Errorf("probe after the load has finished: expected index [1], actual %v", actual)
	}
}
