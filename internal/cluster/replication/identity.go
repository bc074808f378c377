package replication

import (
	"cmp"
	"fmt"
	"slices"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

func (n *Node) setIdentity(identity *schema.Identity) {
	n.identity = identity
	n.publishedIdentity.Store(identity)
	n.clusterID.Store(identity.ClusterId)
}

func getFoundingClusterID(identity *schema.Identity) uint64 {
	return cmp.Or(identity.FoundingClusterId, identity.ClusterId)
}

// GetFounding returns Status.FoundingClusterID, and the Options.Partition with which the cluster was founded.
func (n *Node) GetFounding() (clusterID, partition string, isFounded bool) {
	identity := n.publishedIdentity.Load()
	if identity == nil {
		return "", "", false
	}
	return fmt.Sprintf("%016x", getFoundingClusterID(identity)), identity.Partition, true
}

// checkPartition refuses a membership with a replica of another partition.
func checkPartition(options Options, membership *schema.Membership) error {
	for _, name := range options.ForeignNames {
		if membership.FindMember(name) != nil {
			return fmt.Errorf("%w: replica %s has partition %q, but shares a log with replica %s of another; to move a "+
				"replica, restore the previous file, run `lengthwise replica remove`, and delete its data directory",
				ErrIncompatible, options.Name, options.Partition, name)
		}
	}
	return nil
}

// adoptIdentity makes an empty replica part of the cluster that report describes. With the identity it stores the term
// of each shard that has had entries, so that the shard never looks newly founded if the reporter's disk is lost too.
func (n *Node) adoptIdentity(report *schema.Report) {
	n.setIdentity(report.Identity)
	n.queueReplicaRecord()
	for _, s := range n.shards {
		s.log.discardEntries(&schema.Base{Membership: report.Identity.Founders})
		// The term of a first candidacy proves nothing, because a crash can still erase it from all other disks.
		if reported := report.Shards[s.number]; reported.LastIndex > 0 || !reported.Initialized {
			s.log.term = reported.Term
		}
		s.queueShardRecord()
	}
	n.founding.adoptionSequence = n.lastSequence
	n.updatePeers()
}

// checkCompatible refuses the report of a peer with a conflicting configuration.
func (n *Node) checkCompatible(report *schema.Report) error {
	if len(report.Shards) != len(n.shards) {
		err := fmt.Errorf("%w: shard_count=%d, but the peer has %d", ErrIncompatible, len(n.shards), len(report.Shards))
		if n.identity == nil && report.Identity != nil {
			n.reportFailure(err)
		}
		return err
	}
	if err := checkPartition(n.options, report.Membership); err != nil && n.identity == nil {
		return err
	}
	if n.identity == nil && report.Identity == nil {
		if expected, actual := n.configured.ListNames(), report.Membership.ListNames(); !slices.Equal(expected, actual) {
			return fmt.Errorf("peer is configured with replicas %q, expected %q: founding requires equal lists", actual, expected)
		}
	}
	return nil
}

// readForeignReport returns the report in a message with another cluster ID, or asks for one and returns nil.
func (n *Node) readForeignReport(p *peer, kind transport.Kind, body []byte) *schema.Report {
	if kind != transport.KindRecoveryReport {
		// A replica of another cluster answers only a poll without a cluster ID.
		flags := n.supportedVersion << supportedVersionShift
		header := envelope{clusterVersion: transport.MinVersion, flags: flags, incarnation: n.incarnation}
		n.options.Transport.Send(p.name, transport.KindRecoveryPoll, appendEnvelope(nil, header))
		return nil
	}
	if report := (&schema.Report{}); report.UnmarshalVT(body) == nil {
		return report
	}
	return nil
}
