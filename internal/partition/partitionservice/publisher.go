package partitionservice

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"sync"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/partition"
)

// summaryReuseTime bounds the rate at which a replica reads all servers and unfinished requests for its summary.
const summaryReuseTime = PollInterval / 2

// publisher builds the local partition's summary.
type publisher struct {
	options *Options

	mutex     sync.Mutex
	reply     summaryReply
	buildTime time.Time
}

func (publisher *publisher) getReply() summaryReply {
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	current, reply := publisher.options.Catalog.GetCatalog(), &publisher.reply
	if layout := current.GetLayout(); layout != reply.Layout {
		reply.LayoutDigest = layout.ComputeDigest()
	} else if time.Since(publisher.buildTime) < summaryReuseTime {
		return *reply
	}
	reply.Summary, publisher.buildTime = publisher.buildSummary(current), time.Now()
	return *reply
}

func (publisher *publisher) getSummary() *partition.Summary { return new(publisher.getReply().Summary) }

func (publisher *publisher) handleCall(_ context.Context, _ string, payload []byte) ([]byte, error) {
	reply := publisher.getReply()
	if len(payload) == 8 && binary.BigEndian.Uint64(payload) == reply.LayoutDigest {
		reply.Layout = nil
	}
	return json.Marshal(reply)
}

// buildSummary omits the pools of a cluster without partitions, in which nothing reads them.
func (publisher *publisher) buildSummary(current *catalog.Catalog) partition.Summary {
	options := publisher.options
	summary := partition.Summary{
		Identity: options.GetIdentity(), IsServing: options.IsServing(), Layout: current.GetLayout(),
		Pools: map[string]*partition.PoolSummary{},
	}
	if summary.Name == "" && summary.Layout == nil {
		return summary
	}
	if options.GetKeys != nil {
		summary.Keys = options.GetKeys()
	}
	self, _ := summary.Layout.FindMember(summary.ClusterID)
	for pool := range current.ListPools() {
		described := describePool(pool)
		described.MissCost = options.EstimateMissCost(pool.Model)
		described.IsClosing = summary.Layout != nil && !summary.Layout.FindPool(pool.Model).IsHolder(self.Number)
		summary.Pools[pool.Model] = described
	}
	options.Catalog.AddLoad(summary.Pools)
	return summary
}

func describePool(pool *catalog.Pool) *partition.PoolSummary {
	summary := &partition.PoolSummary{
		ContextLength: pool.FindContextLength(), SourceDigest: pool.SourceDigest, ListedSlotCount: pool.ListedSlotCount,
		ProposedModel: pool.ProposedModel,
	}
	for _, listed := range pool.ListProfiles() {
		if listed.SlotCount > 0 {
			summary.SlotCount += listed.SlotCount
			summary.Profiles = append(summary.Profiles,
				partition.ProfileSummary{ID: listed.ID, ContextLength: listed.ContextLength, SlotCount: listed.SlotCount})
		}
	}
	for _, cell := range pool.Cells {
		for _, server := range cell.Servers {
			if server.State == catalog.Pending && server.Reason == "" && !server.IsDraining && !server.IsLeaving {
				summary.PendingSlotCount += server.Slots
			}
		}
	}
	return summary
}
