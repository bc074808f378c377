package recovery

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var historyCount = flag.Int("histories", 4000, "number of seeded histories in TestNoHistoryForgetsPromise")

const stepsPerHistory = 150

// modelDisk is a data directory. Its log is a prefix of the committed entries.
type modelDisk struct {
	entryCount    uint64
	isInitialized bool
	end           LogEnd
	token         Token
}

// modelRun is a process. It drives its Machine as the package replication does.
type modelRun struct {
	machine *Machine
	// log includes the records that are not synced.
	log              modelDisk
	isStarted        bool
	isRecoverySynced bool
	metIncarnations  map[uint64]uint64
}

type modelReplica struct {
	id        uint64
	disk      modelDisk
	snapshots []modelDisk
	// markers has one element for each host on which the replica can run.
	markers   [2]Marker
	hostIndex int
	run       *modelRun // nil while stopped
	side      int
	// promisedCount is the last entry whose commit has counted this replica.
	promisedCount uint64
}

// model is one shard with fixed voters, any number of old or empty disks, and a partition.
type model struct {
	random         *rand.Rand
	replicas       []*modelReplica
	voters         []uint64
	committedCount uint64
	trace          []string
	proofCounts    map[string]int
}

// TestNoHistoryForgetsPromise checks the invariant of journal/sync-marker.md: a replica votes for no log that lacks an
// entry which it has acknowledged in any run. Its only assumptions are that one disk has the last committed entry, and
// that an operator releases only intact logs, while the missing replicas are stopped.
func TestNoHistoryForgetsPromise(t *testing.T) {
	proofCounts := map[string]int{}
	for seed := range uint64(*historyCount) {
		m := newModel(seed, []int{3, 3, 4, 5}[seed%4], proofCounts)
		for range stepsPerHistory {
			m.takeStep()
			if err := m.checkPromises(); err != nil {
				t.Fatalf("seed=%d: %v, after:\n%s", seed, err, strings.Join(m.trace, "\n"))
			}
		}
		if m.startAll(); slices.ContainsFunc(m.replicas, func(r *modelReplica) bool { return !r.isRecovered() }) {
			t.Fatalf("seed=%d: expected a recovery with all replicas, after:\n%s", seed, strings.Join(m.trace, "\n"))
		}
	}
	t.Log("recoveries by their only evidence:", proofCounts)
	for _, evidence := range []string{"reports", "token", "marker"} {
		if expected, actual := *historyCount/10, proofCounts[evidence]; actual < expected {
			t.Errorf("expected at least %d recoveries by %s, actual %d", expected, evidence, actual)
		}
	}
}

func newModel(seed uint64, replicaCount int, proofCounts map[string]int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), proofCounts: proofCounts}
	for id := range uint64(replicaCount) {
		m.replicas, m.voters = append(m.replicas, &modelReplica{id: id + 1}), append(m.voters, id+1)
	}
	m.startAll()
	return m
}

func (r *modelReplica) isRecovered() bool { return r.run != nil && !r.run.machine.IsRecovering() }

func (m *model) checkPromises() error {
	for _, r := range m.replicas {
		if r.run == nil || r.run.log.entryCount >= r.promisedCount {
			continue
		}
		if r.run.machine.MayVoteFor(0, Position{1, r.promisedCount - 1}) {
			return fmt.Errorf("replica %d has %d entries, and votes for a log without its entry %d",
				r.id, r.run.log.entryCount, r.promisedCount)
		}
	}
	return nil
}

func (m *model) recordStep(r *modelReplica, name string) {
	m.trace = append(m.trace, fmt.Sprint(r.id, " ", name))
}

func (m *model) startAll() {
	for _, r := range m.replicas {
		if r.side = 0; r.run == nil {
			m.startRun(r)
		}
	}
	m.runProtocol(m.replicas)
}

// runProtocol lets replicas poll, catch up, sync and announce their lineages.
func (m *model) runProtocol(replicas []*modelReplica) {
	for _, step := range []func(*modelReplica){m.pollPeers, m.pollPeers, m.catchUp, m.syncLog, m.pollPeers} {
		for _, r := range replicas {
			if r.run != nil {
				step(r)
			}
		}
	}
}

func (m *model) takeStep() {
	// Half of the steps concern one replica, because the dangerous histories are long sequences of its faults.
	r := m.replicas[m.random.IntN(2)*m.random.IntN(len(m.replicas))]
	switch choice := m.random.IntN(20); {
	case choice < 3:
		for _, other := range m.replicas {
			other.side = m.random.IntN(3) / 2
			m.recordStep(other, fmt.Sprint("is on side ", other.side))
		}
	case choice < 4:
		m.startAll()
	case r.run == nil:
		m.startRun(r)
	case choice < 10:
		m.restartReplica(r)
	case choice < 11:
		m.stopRun(r)
	case choice < 12:
		m.releaseIfSafe(r)
	case choice < 14:
		m.runProtocol(m.replicas)
	default:
		m.commitEntry(r)
	}
}

func (m *model) restartReplica(r *modelReplica) {
	m.stopRun(r)
	if m.random.IntN(2) == 0 {
		r.hostIndex = 1 - r.hostIndex
		m.recordStep(r, "moves to the other host")
	}
	if m.random.IntN(2) == 0 {
		m.replaceDisk(r)
	}
	m.startRun(r)
	for _, step := range []func(*modelReplica){m.pollPeers, m.catchUp, m.pollPeers, m.syncLog, m.pollPeers} {
		if m.random.IntN(6) > 0 {
			step(r)
		}
	}
}

// replaceDisk favors recent snapshots, which markers and tokens are most likely to match.
func (m *model) replaceDisk(r *modelReplica) {
	var disk modelDisk
	if index := len(r.snapshots) - 1 - m.random.IntN(1+m.random.IntN(8)); index >= 0 && m.random.IntN(8) > 0 {
		disk = r.snapshots[index]
	}
	if slices.ContainsFunc(m.replicas, func(other *modelReplica) bool {
		return other != r && other.disk.isInitialized && other.disk.entryCount == m.committedCount
	}) {
		r.disk = disk
		m.recordStep(r, fmt.Sprint("gets disk ", disk))
	}
}

func (m *model) startRun(r *modelReplica) {
	m.recordStep(r, "starts")
	r.run = &modelRun{log: r.disk, metIncarnations: map[uint64]uint64{}, machine: New(Options{
		ShardCount: 1, Incarnation: uint64(len(m.trace)), LogEnd: r.disk.end, Token: r.disk.token,
		Marker: r.markers[r.hostIndex],
	})}
}

func (m *model) stopRun(r *modelReplica) {
	switch choice := m.random.IntN(8); {
	case choice < 3 && r.run.isRecoverySynced:
		m.writeToken(r)
	case choice == 3:
		r.markers[r.hostIndex] = Marker{}
		m.recordStep(r, "loses power")
	case choice == 4:
		r.disk = r.run.log
		m.recordStep(r, "crashes between a sync and its marker")
	default:
		m.recordStep(r, "crashes")
	}
	r.run, r.snapshots = nil, append(r.snapshots, r.disk)
}

func (m *model) writeToken(r *modelReplica) {
	m.syncLog(r)
	m.pollPeers(r)
	token := Token{Value: uint64(len(m.trace))}
	for _, peer := range m.listReachablePeers(r) {
		if peer.run.machine.HoldToken(r.id, token.Value); peer.run.machine.ConfirmToken(r.id) == token.Value {
			token.Holders = append(token.Holders, peer.id)
		}
	}
	if MustClearMarker(m.voters, token.Holders) {
		r.markers[r.hostIndex] = Marker{}
	}
	r.disk.token = token
	r.disk.end.Sequence++
	m.recordStep(r, fmt.Sprint("stops with holders ", token.Holders))
}

func (m *model) listReachablePeers(r *modelReplica) []*modelReplica {
	return slices.DeleteFunc(slices.Clone(m.replicas), func(peer *modelReplica) bool {
		return peer == r || peer.run == nil || peer.side != r.side
	})
}

func (m *model) buildReport(r *modelReplica) Report {
	return Report{
		ID: r.id, Time: PartialPollDelay, Last: Position{1, r.run.log.entryCount},
		IsInitialized: r.run.log.isInitialized, IsRecovering: !r.isRecovered(), IsAnyShardRecovering: !r.isRecovered(),
		CommittedVoters: m.voters, LatestVoters: m.voters,
	}
}

func (m *model) pollPeers(r *modelReplica) {
	machine := r.run.machine
	view := &View{Now: PartialPollDelay, Own: m.buildReport(r), KnownIDs: m.voters}
	for _, peer := range m.listReachablePeers(r) {
		if peer.run.metIncarnations[r.id] != machine.options.Incarnation {
			peer.run.metIncarnations[r.id] = machine.options.Incarnation
			peer.run.machine.RecordRestart(r.id)
		}
		peer.run.machine.RecordLineage(r.id, machine.GetLineageID(), r.run.isRecoverySynced)
		report := m.buildReport(peer)
		report.Token, report.LineageID = peer.run.machine.ConfirmToken(r.id), peer.run.machine.ConfirmLineage(r.id)
		view.Peers = append(view.Peers, report)
	}
	if m.recordStep(r, "polls"); machine.IsRecovering() && machine.Advance(0, view).IsSufficient {
		if !r.run.isStarted {
			m.countProof(machine, view)
			r.run.isStarted, r.run.log.token = true, Token{}
			sequence := r.run.log.end.Sequence + 1
			r.run.log.end = LogEnd{machine.options.Incarnation, sequence, machine.GetContinuedIncarnation()}
		}
		r.run.recordPosition()
	}
}

func (m *model) countProof(machine *Machine, view *View) {
	switch best, _ := view.selectBestReport(); {
	case machine.hasEnoughReports(view, best):
		m.proofCounts["reports"]++
	case machine.isProvenByToken(view):
		m.proofCounts["token"]++
	default:
		m.proofCounts["marker"]++
	}
}

func (run *modelRun) recordPosition() {
	if run.machine.RecordPosition(0, Position{1, run.log.entryCount}) {
		run.log.isInitialized = true
		run.log.end.Sequence++
	}
}

func (run *modelRun) appendEntries(entryCount uint64) {
	run.log.end.Sequence += entryCount - run.log.entryCount
	run.log.entryCount = entryCount
	run.recordPosition()
}

func (m *model) catchUp(r *modelReplica) {
	for _, peer := range m.listReachablePeers(r) {
		if r.run.isStarted && peer.isRecovered() && peer.run.log.entryCount > r.run.log.entryCount {
			r.run.appendEntries(peer.run.log.entryCount)
			m.recordStep(r, fmt.Sprint("catches up from ", peer.id))
		}
	}
}

func (m *model) syncLog(r *modelReplica) {
	if !r.run.isStarted {
		return
	}
	if r.disk.end != r.run.log.end && m.random.IntN(2) == 0 {
		r.snapshots = append(r.snapshots, r.disk)
	}
	r.disk, r.run.isRecoverySynced = r.run.log, r.isRecovered()
	r.markers[r.hostIndex] = Marker{r.run.machine.GetLineageID(), r.disk.end.Incarnation, r.disk.end.Sequence}
	m.recordStep(r, "syncs")
}

// commitEntry commits on the smallest majority that includes leader.
func (m *model) commitEntry(leader *modelReplica) {
	followers := slices.DeleteFunc(m.listReachablePeers(leader), func(r *modelReplica) bool { return !r.run.isStarted })
	followerCount := ComputeQuorum(len(m.voters)) - 1
	if !leader.isRecovered() || leader.run.log.entryCount < m.committedCount || len(followers) < followerCount {
		return
	}
	m.random.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	m.committedCount++
	for _, r := range append(followers[:followerCount], leader) {
		r.run.appendEntries(m.committedCount)
		m.syncLog(r)
		r.promisedCount = m.committedCount
		m.recordStep(r, fmt.Sprint("acknowledges ", m.committedCount))
	}
}

func (m *model) releaseIfSafe(r *modelReplica) {
	isCutOff := func(peer *modelReplica) bool { return peer.run != nil && peer.side != r.side }
	if r.run.log.entryCount >= r.promisedCount && !slices.ContainsFunc(m.replicas, isCutOff) &&
		r.run.machine.Release() == nil {
		m.recordStep(r, "is released")
		m.pollPeers(r)
	}
}
