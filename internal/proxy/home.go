package proxy

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/partition/selection"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
)

// maxDescribedBytes bounds the bodies that the proxy parses. A claim adds little to the time of a larger one.
const maxDescribedBytes = 4 << 20

// generateKey returns a new idempotency key for a call. In a cluster with partitions, the key's home is the partition
// in which a replica would place the request. The request then needs no claim, and no partition that is down.
// A wrong choice costs only that claim.
func (pool *pool) generateKey(call *call, body []byte) string {
	caller, view := pool.getDirectory(call.source.Header)
	if len(view.Partitions) == 0 {
		return keyPrefix + rand.Text()
	}
	model := gjson.GetBytes(body, "model").Str
	candidates, hasCache := pool.listHomes(view, model)
	if len(candidates) == 0 {
		return keyPrefix + rand.Text()
	}
	home := selection.SelectByLoad(candidates, -1, mathrand.Uint64()).Number
	isLong := len(body) >= selection.LongPromptTokenCount*prefix.BytesPerToken
	if (hasCache || isLong) && len(candidates) > 1 && caller != "" && len(body) <= maxDescribedBytes {
		switch spec, previous := api.DescribePrompt(call.source.URL.Path, caller, body); {
		case len(spec.GetPrefixHashes()) > 0:
			home = selection.SelectByAffinity(candidates, pool.prefixes.SelectKey(spec, len(candidates)), spec.AffinityKey).Number
		case previous != nil && slices.ContainsFunc(candidates, func(candidate selection.Candidate) bool {
			return candidate.Number == previous.Partition()
		}):
			home = previous.Partition()
		}
	}
	return request.FormatHomeKey(home, keyPrefix+rand.Text())
}

// listHomes returns the partitions that have slots for model and a ready leader. A model that the directory does not
// list, such as an alias, counts as the only pool, or else as one that all partitions share equally.
func (pool *pool) listHomes(view *directory.Directory, model string) (candidates []selection.Candidate, hasCache bool) {
	described, isListed := view.Pools[model]
	if !isListed && len(view.Pools) == 1 {
		for _, described = range view.Pools {
			isListed = true
		}
	}
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	isReady := func(leader int) bool { return pool.findReadyMemberLocked(view, leader) != nil }
	// The proxy may reach the cluster only through a load balancer, or only some of its replicas.
	isKnown := func(leader int) bool { return pool.hasReachedMemberLocked(view, leader) }
	for number, partition := range view.Partitions {
		slotCount := 1
		if isListed {
			slotCount = described.GetSlotCount(number)
		}
		if slotCount > 0 && len(partition.Leaders) > 0 &&
			(slices.ContainsFunc(partition.Leaders, isReady) || !slices.ContainsFunc(partition.Leaders, isKnown)) {
			candidates = append(candidates, selection.Candidate{Number: uint8(number), SlotCount: slotCount})
		}
	}
	return candidates, described.HasCache
}
