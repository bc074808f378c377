package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/transport"
)

// A damaged log or index can only be replaced as a whole. A replica does that only once the peers with intact data
// intersect every majority, so that one of them has each entry that this replica acknowledged. It reports its own
// data as damaged before it asks, so two replicas cannot each rely on the other. A recovering peer is not intact,
// because its disk may be an old copy. See journal/damaged-data.md.

const (
	dataReportTimeout  = 3 * time.Second
	dataReportInterval = 100 * time.Millisecond
	// reopenInterval separates the attempts to run on damaged data that may not be discarded.
	reopenInterval = 10 * time.Second
)

var errPeersHoldData = fmt.Errorf("%w, and the other replicas hold the data", database.ErrCorrupt)

// dataReport is the JSON content of a transport.KindDataReport stream.
type dataReport struct {
	IsIntact bool `json:"intact"`
	// IsRecovering means that the peer has found no damage, and is intact once it has recovered.
	IsRecovering bool     `json:"recovering"`
	Voters       []string `json:"voters"`
	// Revision and VoterSets are those of replication.LogState.
	Revision  uint64     `json:"revision"`
	VoterSets [][]string `json:"voter_sets"`
	// PeerAddresses includes members that the asking replica's configuration may lack.
	PeerAddresses map[string]string `json:"peer_addresses"`
}

// runUntilDiscard repeats runReplica while that fails on damaged data that the peers may not hold.
// An error that wraps database.ErrCorrupt means that the data may be discarded.
func runUntilDiscard(ctx context.Context, options *Options, directory dataDirectory) error {
	for {
		err := runReplica(ctx, options, directory)
		if !errors.Is(err, database.ErrCorrupt) || errors.Is(err, errPeersHoldData) {
			return err
		}
		directory.isDamaged.Store(true)
		stopped, identityError := newStoppedReplica(options)
		if identityError != nil {
			return identityError
		}
		if stopped.waitUntilPeersHoldData(ctx, err) {
			return err
		}
		if ctx.Err() != nil {
			return nil
		}
	}
}

// newStoppedReplica returns a replica that has only its configuration, addresses and credentials.
func newStoppedReplica(options *Options) (*replica, error) {
	stopped := &replica{options: *options, config: options.Config}
	stopped.reloads.config.Store(options.Config)
	return stopped, stopped.loadIdentity()
}

// monitorDamage keeps the replica running on a damaged index until the peers are known to hold the data.
func (replica *replica) monitorDamage(ctx context.Context) {
	if !replica.directory.isDamaged.Load() {
		select {
		case <-replica.store.IndexDamaged():
			replica.directory.isDamaged.Store(true)
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		if damage := replica.store.GetIndexDamage(); replica.waitUntilPeersHoldData(ctx, damage) {
			replica.discards <- errors.Join(errPeersHoldData, damage)
			return
		}
	}
}

// waitUntilPeersHoldData returns false, and logs what the operator can do, after reopenInterval.
func (replica *replica) waitUntilPeersHoldData(ctx context.Context, damage error) bool {
	addresses := map[string]string{}
	for _, member := range replica.listPeers() {
		addresses[member.Name] = member.Peer
	}
	var intact, recovering []string
	for startTime := time.Now(); time.Since(startTime) < reopenInterval; {
		reports := replica.fetchDataReports(ctx, addresses)
		recovering = nil
		for peerName, report := range reports {
			if report.IsRecovering {
				recovering = append(recovering, peerName)
			}
			for name, address := range report.PeerAddresses {
				if addresses[name] == "" {
					addresses[name] = address
				}
			}
		}
		maps.DeleteFunc(reports, func(_ string, report dataReport) bool { return !report.IsIntact })
		if intersectsEveryMajority(reports) {
			return true
		}
		if intact = slices.Sorted(maps.Keys(reports)); !timing.Sleep(ctx, dataReportInterval) {
			return false
		}
	}
	slices.Sort(recovering)
	replica.options.Logger.Error("the data directory is damaged, and is kept because too few replicas have intact "+
		"data; start the other replicas, run `lengthwise replica release` if the recovering ones wait and none of "+
		"them is on an old copy of its data, or see docs/damaged-data.md",
		"intact_replicas", intact, "recovering_replicas", recovering, "error", damage)
	return false
}

// intersectsEveryMajority takes the reports of the intact peers. Each may know of other sets of voters, and any of
// those may be the current one. The reports of replicas that a newer membership lacks are left out.
func intersectsEveryMajority(reports map[string]dataReport) bool {
	members := maps.Clone(reports)
	for _, newer := range reports {
		maps.DeleteFunc(members, func(name string, report dataReport) bool {
			return report.Revision < newer.Revision && newer.PeerAddresses[name] == ""
		})
	}
	lacksWitness := func(voters []string) bool {
		others := slices.DeleteFunc(slices.Clone(voters), func(voter string) bool { return members[voter].IsIntact })
		return 2*len(others) > len(voters)
	}
	for _, report := range members {
		if lacksWitness(report.Voters) || slices.ContainsFunc(report.VoterSets, lacksWitness) {
			return false
		}
	}
	return len(members) > 0
}

// unusedListener is the listener of a transport that is never started.
type unusedListener struct{ net.Listener }

func (unusedListener) Close() error { return nil }

// fetchDataReports only dials, so a stopped replica's peer port stays closed and its peers see it as down.
func (replica *replica) fetchDataReports(ctx context.Context, addresses map[string]string) map[string]dataReport {
	secrets, reports := replica.GetSecrets(), map[string]dataReport{}
	dialer, err := transport.New(transport.Options{
		Name: replica.addresses.Name, Peers: addresses, Listener: unusedListener{}, Dial: replica.options.Dial,
		Secret: secrets.ClusterSecret, SecondarySecret: secrets.SecondarySecret,
	})
	if err != nil {
		return reports
	}
	defer dialer.Close()
	var (
		fetches sync.WaitGroup
		mutex   sync.Mutex
	)
	for name := range addresses {
		fetches.Go(func() {
			stream, err := dialer.OpenStream(ctx, name, transport.KindDataReport) // It refuses this replica's own name.
			if err != nil {
				return
			}
			defer stream.Close()
			defer context.AfterFunc(ctx, func() { stream.Close() })()
			// The handshake has its own timeout. A closed stream also fails the read.
			_ = stream.SetDeadline(time.Now().Add(dataReportTimeout))
			var report dataReport
			if json.NewDecoder(stream).Decode(&report) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				reports[name] = report
			}
		})
	}
	fetches.Wait()
	return reports
}

func (replica *replica) sendDataReport(_ string, stream net.Conn) {
	state := replica.node.GetLogState()
	report := dataReport{
		Voters: replica.node.GetVoters(), Revision: state.Revision, VoterSets: state.VoterSets,
		PeerAddresses: map[string]string{},
	}
	for _, member := range replica.node.GetMembers() {
		report.PeerAddresses[member.Name] = member.PeerAddress
	}
	if !replica.directory.isDamaged.Load() {
		report.IsIntact, report.IsRecovering = state.IsRecovered, !state.IsRecovered
	}
	_ = stream.SetDeadline(time.Now().Add(dataReportTimeout)) // A closed stream also fails the write.
	_ = json.NewEncoder(stream).Encode(report)                // The peer asks again.
}
