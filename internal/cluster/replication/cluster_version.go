package replication

import "fmt"

// ClusterVersion3 is the first cluster version in which no member is limited to the formats of version 2. Whatever
// such a member would misread may be proposed, stored or sent only if GetClusterVersion() >= ClusterVersion3.
const ClusterVersion3 = 3

// The cluster version selects the formats that replicas may write and send. A
// replica raises it once every member has announced support for the next one.
// The version only rises, so it needs no consensus: it is the first byte of every
// envelope, and a recipient stores it ahead of the entries in that message. A log
// that holds data of a version therefore also holds a record that older builds refuse.

func (e envelope) getSupportedVersion() uint64 {
	return max(uint64(uint8(e.flags>>supportedVersionShift)), 1)
}

// GetClusterVersion returns the version whose formats every member knows.
// It never falls. Replicas learn of a change at slightly different
// times, so it decides what to propose, store and send, never how an entry is applied.
func (n *Node) GetClusterVersion() int { return int(n.clusterVersion.Load()) }

func (n *Node) raiseClusterVersion(version uint64) {
	if version <= n.clusterVersion.Load() {
		return
	}
	n.clusterVersion.Store(version)
	n.options.Transport.SetClusterVersion(int(version))
	if n.identity != nil {
		n.options.Logger.Info("cluster version raised; older builds can no longer join", "cluster_version", version)
		n.queueReplicaRecord()
	}
}

// raiseClusterVersionIfSupported raises the version if all members, of any shard, are running a build that supports it.
func (n *Node) raiseClusterVersionIfSupported() {
	if n.clusterVersion.Load() == n.supportedVersion {
		return
	}
	version := n.supportedVersion
	for name := range n.peerAddresses {
		p := n.getPeer(name)
		if !p.isReachable() {
			return
		}
		version = min(version, p.received.getSupportedVersion())
	}
	n.raiseClusterVersion(version)
}

// exchangeClusterVersion adopts the sender's version, and refuses a sender that does not support the local one.
func (n *Node) exchangeClusterVersion(header envelope) error {
	if supported, required := header.getSupportedVersion(), n.clusterVersion.Load(); supported < required {
		return fmt.Errorf("peer supports cluster_version=%d, expected %d: upgrade it", supported, required)
	}
	if header.clusterID != 0 {
		n.raiseClusterVersion(header.clusterVersion)
	}
	return nil
}
