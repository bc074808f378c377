package request

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// MemberState is a partition's part in storing keys. It only increases.
type MemberState byte

const (
	// MemberUnknown is the state of a partition that a layout does not list.
	MemberUnknown MemberState = iota
	// MemberJoining takes new keys, but an older key of its share may still be at its previous home.
	MemberJoining
	// MemberActive stores every key of its share.
	MemberActive
	// MemberDraining takes no new request or key, and still stores older ones.
	MemberDraining
	// MemberLost has lost its claims, whose requests and keys the other partitions may still store.
	MemberLost
	// MemberRetired stores nothing any more, and no stored key depends on it.
	MemberRetired
)

// KeyLayout holds the MemberState of each partition, indexed by its number. It determines the home of each
// idempotency key. States only increase, so any two layouts merge, and no process has to order their changes.
// The empty layout is that of a cluster without partitions. See journal/key-routing.md.
type KeyLayout string

// GetState returns the state of a partition. Partition 0 is never joining, because no key is older than it.
func (layout KeyLayout) GetState(partition uint8) MemberState {
	state := MemberUnknown
	if int(partition) < len(layout) {
		state = MemberState(layout[partition])
	}
	if partition == 0 {
		return max(state, MemberActive)
	}
	return state
}

// CountMembers returns the number of partitions that have ever joined.
func (layout KeyLayout) CountMembers() int { return max(1, len(layout)) }

// IsLeaving reports whether a partition is draining or has left.
func (layout KeyLayout) IsLeaving(partition uint8) bool {
	return layout.GetState(partition) >= MemberDraining
}

// HasLeft reports whether a partition is lost or retired.
func (layout KeyLayout) HasLeft(partition uint8) bool {
	return layout.GetState(partition) >= MemberLost
}

// HasDisplacedKeys reports whether a member has joined or been lost since the older layout. The keys that were stored
// under that one may then need a search outside their home.
func (layout KeyLayout) HasDisplacedKeys(older KeyLayout) bool {
	for partition := range len(layout) {
		if layout.GetState(uint8(partition)) == MemberLost && !older.HasLeft(uint8(partition)) {
			return true
		}
	}
	return layout.CountMembers() > older.CountMembers()
}

// WithState returns the layout in which partition has at least state. All lower numbers are then members too.
func (layout KeyLayout) WithState(partition uint8, state MemberState) KeyLayout {
	if layout.GetState(partition) >= state {
		return layout
	}
	states := []byte(layout)
	for len(states) <= int(partition) {
		states = append(states, byte(max(MemberJoining, layout.GetState(uint8(len(states))))))
	}
	states[partition] = byte(state)
	return KeyLayout(states)
}

// Merge returns the higher state of each partition. The result equals layout if other adds nothing.
func (layout KeyLayout) Merge(other KeyLayout) KeyLayout {
	for partition := range len(other) {
		layout = layout.WithState(uint8(partition), MemberState(other[partition]))
	}
	return layout
}

// Covers reports whether layout knows of every partition that has begun to join or to drain in other. A router whose
// layout does not cover a shard's may look for a key in the wrong homes.
func (layout KeyLayout) Covers(other KeyLayout) bool {
	for partition := range len(other) {
		known, actual := layout.GetState(uint8(partition)), MemberState(other[partition])
		missesJoin := known == MemberUnknown && actual != MemberRetired
		missesDrain := (known == MemberJoining || known == MemberActive) && actual >= MemberDraining
		if missesJoin || missesDrain {
			return false
		}
	}
	return true
}

// Admits reports whether a shard with this layout may store accept, if its key is free.
func (layout KeyLayout) Admits(accept *Accept) bool {
	return !layout.IsLeaving(ID(accept.Id).Partition()) &&
		(len(accept.KeyDigest) == 0 || KeyLayout(accept.Route.GetLayout()).Covers(layout))
}

// KeyPlan names the partitions that may store a key or its claim.
type KeyPlan struct {
	// Home takes the key if it is new. It is valid if HasHome is set, which fails only if all partitions are leaving.
	Home    uint8
	HasHome bool
	// PreviousHomes may have taken the key under an older layout, or under a claim that is lost.
	PreviousHomes []uint8
}

// ListHomes returns the previous homes and then the current one.
func (plan KeyPlan) ListHomes() []uint8 {
	if !plan.HasHome {
		return plan.PreviousHomes
	}
	return append(slices.Clip(plan.PreviousHomes), plan.Home)
}

// PlanKey ranks all members by rendezvous hashing. Under any layout a key's home is the first one that is not leaving.
// So a previous home either ranks before the home and is draining, or ranks after joining members only.
// If it is lost, its claim may have named any other member.
func (layout KeyLayout) PlanKey(digest KeyDigest) (plan KeyPlan) {
	ranking := make([]uint8, 0, 16)
	for partition := range layout.CountMembers() {
		if layout.GetState(uint8(partition)) != MemberRetired {
			ranking = append(ranking, uint8(partition))
		}
	}
	slices.SortFunc(ranking, func(left, right uint8) int { return cmp.Compare(digest.scoreHome(right), digest.scoreHome(left)) })
	isClaimLost := false
	for _, partition := range ranking {
		state := layout.GetState(partition)
		switch {
		case state == MemberLost:
			isClaimLost = true
		case plan.HasHome || state == MemberDraining:
			plan.PreviousHomes = append(plan.PreviousHomes, partition)
		default:
			plan.Home, plan.HasHome = partition, true
		}
		if state == MemberActive && !isClaimLost {
			break
		}
	}
	return plan
}

// IsSoleHome reports whether no other partition can store the key's request without a claim in the given one.
func (layout KeyLayout) IsSoleHome(partition uint8, digest KeyDigest) bool {
	if layout == "" {
		return partition == 0
	}
	plan := layout.PlanKey(digest)
	return plan.HasHome && plan.Home == partition && len(plan.PreviousHomes) == 0
}

// scoreHome is part of the disk format. It uses the half of the digest that KeyDigest.Shard does not, and is
// SplitMix64, a bijection, so no two partitions have the same score.
func (digest KeyDigest) scoreHome(partition uint8) uint64 {
	if preferred, exists := digest.GetPreferredHome(); exists && preferred == partition {
		return ^uint64(0)
	}
	score := binary.BigEndian.Uint64(digest[8:]) + (uint64(partition)+1)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}

// MayReplace reports whether a request or a claim with this route may take the place of claim.
func (route *KeyRoute) MayReplace(claim *KeyClaim) bool {
	return claim != nil && slices.Contains(route.GetVoidNonces(), claim.Nonce)
}
