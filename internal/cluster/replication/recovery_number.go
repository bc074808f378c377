package replication

import (
	"maps"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication/schema"
)

// After each recovery a replica stores a higher recovery number, and then reports it to its peers, which store it too.
// A directory with a lower number than a peer knows is therefore not the one on which its replica ran last.
// See journal/bug-unprovable-logs.md.

const recoveryNumberClusterVersion = 4

// recoveryNumbers belongs to the event loop.
type recoveryNumbers struct {
	// written is this replica's number in the latest replica record. reported follows it once that record is synced.
	written, reported uint64
	// highest holds the highest number that any report has named for each member, this replica included.
	highest map[string]uint64
}

func (n *Node) mergeRecoveryNumbers(p *peer, report *schema.Report) {
	numbers, hasChanged := &n.recoveryNumbers, false
	if numbers.highest == nil {
		numbers.highest = map[string]uint64{}
	}
	raiseNumber := func(name string, number uint64) {
		if number > numbers.highest[name] && n.isKnownReplica(name) {
			numbers.highest[name], hasChanged = number, true
		}
	}
	raiseNumber(p.name, report.RecoveryNumber)
	for name, number := range report.HighestRecoveryNumbers {
		raiseNumber(name, number)
	}
	if n.options.AssumeIntactLog {
		numbers.reported = max(numbers.reported, numbers.highest[n.options.Name])
	}
	if hasChanged {
		maps.DeleteFunc(numbers.highest, func(name string, _ uint64) bool { return !n.isKnownReplica(name) })
		n.queueReplicaRecord()
	}
}

func (n *Node) isKnownReplica(name string) bool {
	return n.peerAddresses[name] != "" || findMember(n.newestMembership.Load(), name) != nil
}

// hasReplacedDirectory reports whether a replica whose directory has recoveryNumber has since run on another.
func (n *Node) hasReplacedDirectory(name string, recoveryNumber uint64) bool {
	return recoveryNumber < n.recoveryNumbers.highest[name]
}

// raiseRecoveryNumber runs outside the event loop, once the entries of the recovery are synced. It waits for the
// finalization of an upgrade, which thus outdates the directories from before it.
func (n *Node) raiseRecoveryNumber() {
	numbers := &n.recoveryNumbers
	for n.GetClusterVersion() < recoveryNumberClusterVersion {
		if !timing.Sleep(n.ctx, heartbeatInterval) {
			return
		}
	}
	err := n.callOnLoop(func() error {
		// After a lost disk, the wall clock exceeds the numbers that only an unreachable peer knows.
		numbers.written = max(numbers.written, numbers.highest[n.options.Name], uint64(max(time.Now().UnixMilli(), 0))) + 1
		n.queueReplicaRecord()
		return nil
	})
	if err == nil && n.waitUntilSynced() {
		n.postFunction(func() {
			numbers.reported = numbers.written
			for _, p := range n.peers {
				n.reportRecoveryNumber(p)
			}
		})
	}
}

// reportRecoveryNumber sends a report without a poll, because only a recovering peer polls.
func (n *Node) reportRecoveryNumber(p *peer) {
	if n.recoveryNumbers.reported != 0 && p.connected && !n.isRecovering() {
		n.answerPoll(p, nil)
	}
}
