package partitionservice

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/partition"
)

const (
	// PollInterval is the time between two summaries of a partition.
	PollInterval = 200 * time.Millisecond
	// callTimeout ends a call to a replica that is connected but slow.
	callTimeout = time.Second
	// summaryLifetime lets a partition count as reachable while a poll fails over to another of its replicas.
	summaryLifetime = callTimeout + 2*PollInterval
)

// Link reaches the replicas of other partitions by name. *transport.Transport implements it.
type Link interface {
	Call(ctx context.Context, to string, kind transport.Kind, payload []byte) ([]byte, error)
}

// summaryReply answers transport.KindPartitionSummary, whose argument is the caller's last LayoutDigest.
type summaryReply struct {
	// Summary lacks its layout if the caller has it.
	partition.Summary
	LayoutDigest uint64 `json:"layout_digest,omitzero"`
}

// WatcherOptions configures a Watcher.
type WatcherOptions struct {
	// GetLink is not called before Run.
	GetLink func() Link
	// ListReplicas returns the names of the replicas of each partition but the local one, by the partition's name.
	ListReplicas func() map[string][]string
	// GetLocalSummary is nil in a process that belongs to no partition.
	GetLocalSummary func() *partition.Summary
}

// Watcher keeps a process's partition.View current. It is safe for concurrent use.
type Watcher struct {
	options WatcherOptions
	view    atomic.Pointer[partition.View]
	// local is the local summary of the view.
	local atomic.Pointer[partition.Summary]

	mutex   sync.Mutex
	remotes map[string]*remote
	// mergedLayouts holds the copies from which the view's layout was merged.
	mergedLayouts []*partition.Layout
}

// remote is what is known of another partition.
type remote struct {
	summary      *partition.Summary
	layoutDigest uint64
	// servingTime is the start of the last poll that a serving replica has answered.
	servingTime time.Time
	// replicaIndex selects the replica that is asked first.
	replicaIndex int
	isPolling    bool
}

func (state *remote) isReachable() bool { return time.Since(state.servingTime) < summaryLifetime }

// NewWatcher returns a Watcher with an empty view. The caller must call Run.
func NewWatcher(options WatcherOptions) *Watcher {
	watcher := &Watcher{options: options, remotes: map[string]*remote{}}
	watcher.Refresh()
	return watcher
}

// GetView does not block.
func (watcher *Watcher) GetView() *partition.View { return watcher.view.Load() }

// Run polls every partition until ctx ends. A slow one delays no other.
func (watcher *Watcher) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	timing.RunNowAndPeriodically(ctx, PollInterval, func() {
		for name, replicas := range watcher.options.ListReplicas() {
			if watcher.beginPoll(name) {
				polls.Go(func() { watcher.pollPartition(ctx, name, replicas) })
			}
		}
		watcher.Refresh()
	})
}

// Poll returns once every partition has been asked after the call.
func (watcher *Watcher) Poll(ctx context.Context) {
	var polls sync.WaitGroup
	for name, replicas := range watcher.options.ListReplicas() {
		watcher.beginPoll(name)
		polls.Go(func() { watcher.pollPartition(ctx, name, replicas) })
	}
	polls.Wait()
	watcher.Refresh()
}

// beginPoll returns false if the partition is already being polled.
func (watcher *Watcher) beginPoll(name string) bool {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	state := cmp.Or(watcher.remotes[name], &remote{replicaIndex: int(rand.Int32())})
	wasPolling := state.isPolling
	watcher.remotes[name], state.isPolling = state, true
	return !wasPolling
}

// pollPartition asks one replica after the other, until one serves.
func (watcher *Watcher) pollPartition(ctx context.Context, name string, replicas []string) {
	watcher.mutex.Lock()
	state := watcher.remotes[name]
	known := *state
	watcher.mutex.Unlock()
	var answer *summaryReply
	var startTime time.Time
	for range replicas {
		startTime = time.Now()
		reply, err := watcher.fetchSummary(ctx, replicas[known.replicaIndex%len(replicas)], known.layoutDigest)
		if err == nil && reply.Name == name && (answer == nil || reply.ClusterID != "") {
			if answer = reply; reply.IsServing {
				break
			}
		}
		known.replicaIndex++
	}
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	if state.isPolling, state.replicaIndex = false, known.replicaIndex; answer != nil {
		state.applyReply(answer, known.summary, startTime)
	}
	if answer == nil || !answer.IsServing {
		state.servingTime = time.Time{}
	}
	watcher.publishView()
}

func (watcher *Watcher) fetchSummary(ctx context.Context, replica string, layoutDigest uint64) (*summaryReply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	payload, err := watcher.options.GetLink().Call(ctx, replica, transport.KindPartitionSummary,
		binary.BigEndian.AppendUint64(nil, layoutDigest))
	reply := &summaryReply{}
	if err == nil {
		err = json.Unmarshal(payload, reply)
	}
	return reply, err
}

// applyReply keeps what a replica that was further ahead has told of the layout. known has the layout that the reply
// may omit.
func (state *remote) applyReply(reply *summaryReply, known *partition.Summary, startTime time.Time) {
	summary, previous := &reply.Summary, state.summary
	if summary.Layout == nil && reply.LayoutDigest != 0 && known != nil {
		summary.Layout = known.Layout
	}
	if previous != nil && previous.ClusterID == summary.ClusterID && previous.Layout != summary.Layout {
		summary.Layout = previous.Layout.MergeSummaries(summary.ClusterID, []*partition.Summary{summary})
	}
	state.summary, state.layoutDigest, state.servingTime = summary, reply.LayoutDigest, startTime
}

// FindSummary returns the last summary under the name of another partition, which need not be a member, or nil.
func (watcher *Watcher) FindSummary(name string) (_ *partition.Summary, isReachable bool) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	state := cmp.Or(watcher.remotes[name], &remote{})
	return state.summary, state.isReachable()
}

// ListReplicas returns the replicas of another partition, starting with the last one that has served.
func (watcher *Watcher) ListReplicas(name string) []string {
	replicas := watcher.options.ListReplicas()[name]
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	first := cmp.Or(watcher.remotes[name], &remote{}).replicaIndex % max(1, len(replicas))
	return slices.Concat(replicas[first:], replicas[:first])
}

// listServingSummaries returns the value of partition.Input.Summaries.
func (watcher *Watcher) listServingSummaries() (summaries []*partition.Summary) {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(watcher.remotes)) {
		if state := watcher.remotes[name]; state.isReachable() {
			summaries = append(summaries, state.summary)
		}
	}
	return summaries
}

// Refresh brings the local partition's part of the view up to date.
func (watcher *Watcher) Refresh() {
	watcher.mutex.Lock()
	defer watcher.mutex.Unlock()
	watcher.publishView()
}

// publishView runs under mutex.
func (watcher *Watcher) publishView() {
	var statuses []partition.Status
	if getLocalSummary := watcher.options.GetLocalSummary; getLocalSummary != nil {
		local := getLocalSummary()
		watcher.local.Store(local)
		statuses = append(statuses, partition.Status{Summary: local, IsReachable: local.IsServing})
		if local.Layout == nil && local.IsOriginal {
			statuses[0].Member = partition.Member{Name: local.Name, ClusterID: local.ClusterID}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(watcher.remotes)) {
		if state := watcher.remotes[name]; state.summary != nil {
			statuses = append(statuses, partition.Status{Summary: state.summary, IsReachable: state.isReachable()})
		}
	}
	view := &partition.View{Layout: watcher.mergeLayouts(statuses)}
	for _, member := range view.Layout.ListMembers() {
		status := partition.Status{}
		if index := slices.IndexFunc(statuses, func(other partition.Status) bool {
			return other.Summary.ClusterID == member.ClusterID
		}); index >= 0 {
			status = statuses[index]
		}
		status.Member, status.IsReachable = member, status.IsReachable && !member.HasLeft()
		view.Partitions = append(view.Partitions, status)
	}
	if view.Layout == nil && len(statuses) > 0 && statuses[0].Summary.IsOriginal {
		view.Partitions = statuses[:1]
	}
	watcher.view.Store(view)
}

// mergeLayouts takes the point of view of the first summary.
func (watcher *Watcher) mergeLayouts(statuses []partition.Status) *partition.Layout {
	var summaries []*partition.Summary
	var layouts []*partition.Layout
	for _, status := range statuses {
		if status.Summary.Layout != nil || watcher.options.GetLocalSummary != nil {
			summaries, layouts = append(summaries, status.Summary), append(layouts, status.Summary.Layout)
		}
	}
	if len(summaries) == 0 {
		return nil
	}
	if slices.Equal(layouts, watcher.mergedLayouts) {
		return watcher.GetView().Layout
	}
	watcher.mergedLayouts = layouts
	return summaries[0].Layout.MergeSummaries(summaries[0].ClusterID, summaries[1:])
}
