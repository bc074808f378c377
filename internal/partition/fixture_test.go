package partition

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"lengthwise/internal/catalog/profile"
)

const (
	testModel          = "chat"
	testSlotCount      = 16
	testMinServerCount = 32
	// settleRoundCount is far above the rounds in which a pool moves a tenth at a time.
	settleRoundCount = 400
)

// fakePartition is a partition whose servers are drained after a random number of steps.
type fakePartition struct {
	Identity
	layout *Layout
	// history holds every summary that it has published.
	history []*Summary
	// listings holds the buckets of the listed servers, by model.
	listings        map[string][]int
	isDown          bool
	demandSlotCount int
	hasRequests     bool
	proposedModel   string
}

// fleet runs partitions that see each other's summaries up to maxLag steps late.
type fleet struct {
	t          *testing.T
	random     *rand.Rand
	partitions []*fakePartition
	listings   map[string][]int
	maxLag     int
}

func newFleet(t *testing.T, seed uint64, serverCount int, names ...string) *fleet {
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0)), listings: map[string][]int{}}
	for _, name := range names {
		f.addPartition(name)
	}
	f.listServers(testModel, serverCount)
	return f
}

func (f *fleet) addPartition(name string) *fakePartition {
	added := &fakePartition{
		Identity: Identity{Name: name, ClusterID: fmt.Sprint(name, len(f.partitions))}, listings: maps.Clone(f.listings),
	}
	f.partitions = append(f.partitions, added)
	var names []string
	for _, listed := range f.partitions {
		names = append(names, listed.Name)
	}
	for _, listed := range f.partitions {
		listed.ConfiguredNames = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	return added
}

// listServers keeps the first servers of the earlier listing.
func (f *fleet) listServers(model string, count int) {
	buckets := slices.Clone(f.listings[model][:min(count, len(f.listings[model]))])
	for len(buckets) < count {
		buckets = append(buckets, f.random.IntN(BucketCount))
	}
	f.listings[model] = buckets
	for _, listed := range f.partitions {
		listed.listings[model] = buckets
	}
}

func (p *fakePartition) findSelf() (Member, bool) { return p.layout.FindMember(p.ClusterID) }

func (p *fakePartition) ownsBucket(model string, index int) bool {
	self, _ := p.findSelf()
	pool := p.layout.FindPool(model)
	return pool != nil && !self.HasLeft() && pool.Buckets[index].Owner == self.Number
}

func (p *fakePartition) countServers(model string) (count int) {
	for _, index := range p.listings[model] {
		if p.ownsBucket(model, index) {
			count++
		}
	}
	return count
}

func (p *fakePartition) countReleasingServers() (count int) {
	for _, index := range p.listings[testModel] {
		if p.layout.Pools[testModel].Buckets[index].IsReleasing {
			count++
		}
	}
	return count
}

func (p *fakePartition) describePool(model string, random *rand.Rand) *LocalPool {
	listing := p.listings[model]
	local := &LocalPool{ServerCount: len(listing), IsListed: true, HasReports: true, HasRequests: p.hasRequests}
	local.DemandSlotCount = p.demandSlotCount
	local.PoolSummary = PoolSummary{
		ListedSlotCount: len(listing) * testSlotCount, ProposedModel: p.proposedModel,
		SlotCount: p.countServers(model) * testSlotCount,
	}
	for _, index := range listing {
		bucket := &local.Buckets[index]
		if bucket.SlotCount += testSlotCount; p.ownsBucket(model, index) {
			isReleasing := p.layout.FindPool(model).Buckets[index].IsReleasing
			bucket.IsUsed, bucket.IsDrained, bucket.Profiles = true, isReleasing && random.IntN(2) == 0, []profile.ID{1}
			if !isReleasing {
				bucket.ActiveProfiles, bucket.ActiveSlotCount = bucket.Profiles, bucket.SlotCount
			}
		}
	}
	return local
}

// runStep advances one partition, and checks the invariants.
func (f *fleet) runStep(p *fakePartition) {
	input := Input{Self: p.Identity, Pools: map[string]*LocalPool{}, MayRetire: true, MinServerCount: testMinServerCount}
	for _, other := range f.partitions {
		if count := len(other.history); other != p && !other.isDown && count > 0 {
			input.Summaries = append(input.Summaries, other.history[count-1-f.random.IntN(min(count, f.maxLag+1))])
		}
	}
	for _, model := range slices.Sorted(maps.Keys(p.listings)) {
		input.Pools[model] = p.describePool(model, f.random)
	}
	previous := *p
	p.layout = p.layout.Advance(input)
	summary := &Summary{Identity: p.Identity, IsServing: true, Layout: p.layout, Pools: map[string]*PoolSummary{}}
	for model, local := range input.Pools {
		summary.Pools[model] = new(local.PoolSummary)
		for index, bucket := range local.Buckets {
			if bucket.IsUsed && !bucket.IsDrained && previous.ownsBucket(model, index) && !p.ownsBucket(model, index) {
				f.t.Fatalf("partition %s passed on bucket %d of %s before it was drained", p.Name, index, model)
			}
		}
	}
	p.history = append(p.history[max(0, len(p.history)-f.maxLag):], summary)
	f.checkSingleOwners(p)
}

func (f *fleet) isFenced(p *fakePartition) bool {
	return slices.ContainsFunc(f.partitions, func(other *fakePartition) bool {
		member, _ := other.layout.FindMember(p.ClusterID)
		return member.State == Fenced
	})
}

func (f *fleet) checkSingleOwners(p *fakePartition) {
	self, isMember := p.findSelf()
	for _, other := range f.partitions {
		member, isOtherMember := other.findSelf()
		if other == p || !isMember || !isOtherMember || member.HasLeft() || self.HasLeft() || f.isFenced(other) {
			continue
		}
		if member.Number == self.Number {
			f.t.Fatalf("partitions %s and %s both have number %d", p.Name, other.Name, self.Number)
		}
		for model, pool := range p.layout.Pools {
			for index, theirs := 0, other.layout.Pools[model]; theirs != nil && index < BucketCount; index++ {
				if pool.Buckets[index].Owner == self.Number && theirs.Buckets[index].Owner == member.Number {
					f.t.Fatalf("partitions %s and %s both own bucket %d of %s", p.Name, other.Name, index, model)
				}
			}
		}
	}
}

func (f *fleet) listRunning() []*fakePartition {
	return slices.DeleteFunc(slices.Clone(f.partitions), func(p *fakePartition) bool { return p.isDown })
}

// settle runs until no layout changes any more.
func (f *fleet) settle() {
	f.t.Helper()
	for round, stableCount := 0, 0; stableCount < f.maxLag+3; round++ {
		if round == settleRoundCount {
			f.t.Fatalf("the layouts still change after %d rounds", round)
		}
		stableCount++
		for _, p := range f.listRunning() {
			previous := p.layout
			f.runStep(p)
			if self, _ := p.findSelf(); !p.layout.Equals(previous) || p.layout.IsReleasing(self.Number) {
				stableCount = 0
			}
		}
	}
}

func (f *fleet) applyChange(p *fakePartition, change Change) error {
	next, err := p.layout.ApplyChange(p.ClusterID, change)
	if err == nil {
		p.layout = next
	}
	return err
}

func (f *fleet) listServerCounts(model string) (counts []int) {
	for _, p := range f.listRunning() {
		counts = append(counts, p.countServers(model))
	}
	return counts
}

// expectDivision checks that holderCount partitions have all servers, and similar numbers of them.
func (f *fleet) expectDivision(model string, holderCount int) {
	f.t.Helper()
	f.settle()
	counts, total := slices.DeleteFunc(f.listServerCounts(model), func(count int) bool { return count == 0 }), 0
	for _, count := range counts {
		total += count
	}
	if len(counts) != holderCount || total != len(f.listings[model]) ||
		(slices.Max(counts)-slices.Min(counts)-1)*startGapDivisor > slices.Max(counts) {
		f.t.Fatalf("expected %d similar parts of %d servers, actual %v", holderCount, len(f.listings[model]), counts)
	}
}

func encodeAndDecode(t *testing.T, layout *Layout) (decoded *Layout) {
	data, err := json.Marshal(layout)
	if err == nil {
		err = json.Unmarshal(data, &decoded)
	}
	if err != nil {
		t.Fatal(err)
	}
	return decoded
}
