// Package partition describes a cluster that consists of several partitions: their numbers, the division of the
// servers among them, and what each publishes to the others. It performs no I/O and starts no goroutines.
//
// Each partition commits its own copy of the Layout, and merges the copies that the others publish. Every element of
// a Layout only grows, and has one writer at a time, so all copies converge without a consensus between partitions.
// A partition may act on what its own copy gives it, however old that is, because nobody else can take it away.
package partition

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Number identifies a partition in request IDs. It is never reused. A cluster without partitions has number 0.
type Number = uint8

// MaxCount is the number of partitions that a cluster can have over its whole life.
const MaxCount = 256

// State is a stage in the life of a partition. It only rises. The values are part of the stored format.
type State uint8

// The states of a partition.
const (
	// Active is the state of a partition that takes new requests and servers.
	Active State = iota
	// Draining is the state of a partition that passes its servers to the others. It still serves its requests.
	Draining
	// Retired is the state of a partition that has finished draining.
	Retired
	// Fenced is the state of a partition that an operator has declared lost. The others ignore it from then on.
	Fenced
)

func (state State) String() string {
	return [...]string{"active", "draining", "retired", "fenced"}[min(state, Fenced)]
}

// Member is a partition that has been given a number.
type Member struct {
	Number Number `json:"number"`
	Name   string `json:"name"`
	// ClusterID is the founding ID of its log. A partition that is founded again under its name is another member.
	ClusterID string `json:"cluster_id"`
	State     State  `json:"state,omitzero"`
}

// HasLeft reports whether the partition serves nothing any more.
func (member Member) HasLeft() bool { return member.State >= Retired }

// Layout is all that the partitions of a cluster agree on. It is immutable once it has been shared, and its JSON is
// part of the stored format. A nil *Layout stands for a cluster without partitions.
type Layout struct {
	// Members is indexed by Number. The ClusterID of the first identifies the whole cluster.
	Members []Member `json:"members"`
	// Registry tells which partition may add a pool to Pools: the owner of the bucket of the pool's model.
	Registry Table            `json:"registry"`
	Pools    map[string]*Pool `json:"pools"`
	// Settings holds the live settings of the schedulers by model and key.
	Settings map[string]map[string]Setting `json:"settings"`
}

// ListMembers returns the members, including those that have left. The caller must not change the slice.
func (layout *Layout) ListMembers() []Member {
	if layout == nil {
		return nil
	}
	return layout.Members
}

// FindMember returns the member whose log has the founding ID clusterID.
func (layout *Layout) FindMember(clusterID string) (_ Member, exists bool) {
	for _, member := range layout.ListMembers() {
		if member.ClusterID == clusterID {
			return member, true
		}
	}
	return Member{}, false
}

// FindName returns the newest member with the given name. The earlier ones have left.
func (layout *Layout) FindName(name string) (_ Member, exists bool) {
	for _, member := range slices.Backward(layout.ListMembers()) {
		if member.Name == name {
			return member, true
		}
	}
	return Member{}, false
}

// FindPool returns nil for a model whose servers have yet to be assigned.
func (layout *Layout) FindPool(model string) *Pool {
	if layout == nil {
		return nil
	}
	return layout.Pools[model]
}

// ComputeDigest returns a value that is equal for equal layouts, and 0 for nil.
func (layout *Layout) ComputeDigest() uint64 {
	if layout == nil {
		return 0
	}
	data, _ := json.Marshal(layout) // The type has only strings, integers and Booleans.
	return xxhash.Sum64(data) | 1
}

// Equals is faster than comparing digests. Every change of a bucket or a header raises an Epoch or a Revision.
func (layout *Layout) Equals(other *Layout) bool {
	if layout == nil || other == nil {
		return layout == other
	}
	return slices.Equal(layout.Members, other.Members) && layout.Registry.equals(&other.Registry) &&
		maps.EqualFunc(layout.Pools, other.Pools, func(left, right *Pool) bool { return left.Buckets.equals(&right.Buckets) }) &&
		maps.EqualFunc(layout.Settings, other.Settings, maps.Equal)
}

// Clone returns a copy that may be changed, except for the slices and maps inside its pools, which must be replaced.
func (layout *Layout) Clone() *Layout {
	if layout == nil {
		return nil
	}
	clone := &Layout{
		Members: slices.Clone(layout.Members), Registry: layout.Registry, Pools: maps.Clone(layout.Pools),
		Settings: maps.Clone(layout.Settings),
	}
	for model, pool := range clone.Pools {
		clone.Pools[model] = new(*pool)
	}
	return clone
}

// IsSameCluster reports whether both layouts give each number that they share to the same partition.
func (layout *Layout) IsSameCluster(other *Layout) bool {
	own, others := layout.ListMembers(), other.ListMembers()
	for number := range min(len(own), len(others)) {
		if own[number].ClusterID != others[number].ClusterID {
			return false
		}
	}
	return true
}

// merge adds what other knows to a Clone of the same cluster. It is commutative, associative and idempotent.
func (layout *Layout) merge(other *Layout) {
	for number, member := range other.Members {
		if number == len(layout.Members) {
			layout.Members = append(layout.Members, member)
		}
		layout.RaiseState(member.Number, member.State)
	}
	layout.Registry.merge(&other.Registry)
	for model, theirs := range other.Pools {
		own := layout.Pools[model]
		if own == nil {
			layout.Pools[model] = new(*theirs)
			continue
		}
		if theirs.Buckets[headerBucket].supersedes(&own.Buckets[headerBucket]) {
			own.Header = theirs.Header
		}
		own.Buckets.merge(&theirs.Buckets)
	}
	for model, settings := range other.Settings {
		for key, setting := range settings {
			layout.mergeSetting(model, key, setting)
		}
	}
}

// RaiseState changes a Clone. Any partition may raise another to Fenced, but only its own to Draining or Retired.
func (layout *Layout) RaiseState(number Number, state State) {
	layout.Members[number].State = max(layout.Members[number].State, state)
}

func (layout *Layout) listTables() []*Table {
	if layout == nil {
		return nil
	}
	tables := []*Table{&layout.Registry}
	for _, pool := range layout.Pools {
		tables = append(tables, &pool.Buckets)
	}
	return tables
}

// CountBuckets returns the number of buckets that a partition owns in all tables.
func (layout *Layout) CountBuckets(owner Number) (count int) {
	for _, table := range layout.listTables() {
		for index := range table {
			if table[index].Owner == owner {
				count++
			}
		}
	}
	return count
}

// IsReleasing reports whether a partition drains servers for another. It is false for nil.
func (layout *Layout) IsReleasing(owner Number) bool {
	return slices.ContainsFunc(layout.listTables(), func(table *Table) bool {
		return slices.ContainsFunc(table[:], func(bucket Bucket) bool { return bucket.Owner == owner && bucket.IsReleasing })
	})
}

// HasLostBuckets reports whether this copy gives owner servers that a later copy gives to another partition.
func (layout *Layout) HasLostBuckets(owner Number, later *Layout) bool {
	if layout == nil {
		return later != nil
	}
	for model, pool := range layout.Pools {
		for index, other := 0, later.FindPool(model); other != nil && index < BucketCount; index++ {
			if own := &pool.Buckets[index]; own.Owner == owner && other.Buckets[index].Owner != owner &&
				other.Buckets[index].supersedes(own) {
				return true
			}
		}
	}
	return false
}

// CheckCandidate returns the reason why member may not give a number to another partition.
func (layout *Layout) CheckCandidate(member, candidate Identity) error {
	_, isMember := layout.FindMember(candidate.ClusterID)
	switch namesake, hasNamesake := layout.FindName(candidate.Name); {
	case isMember:
		return errors.New("it already has a number")
	case candidate.IsOriginal:
		return errors.New("its replicas have the data of another cluster; start them on empty data directories")
	case hasNamesake && !namesake.HasLeft():
		return fmt.Errorf("it was founded again without the data of partition %s; restore that data, "+
			"or run `lengthwise partition fence %[1]s` if it is lost", candidate.Name)
	case candidate.ShardCount != member.ShardCount:
		return fmt.Errorf("it has %d shards, expected %d", candidate.ShardCount, member.ShardCount)
	case len(layout.ListMembers()) == MaxCount:
		return fmt.Errorf("all %d partition numbers have been used", MaxCount)
	}
	return nil
}
