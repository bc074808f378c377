// Package directory defines the headers through which a replica tells `lengthwise proxy` about the cluster.
// It performs no I/O.
package directory

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/request"
)

const (
	// ProxyHeader marks a proxy's call. Its value is the version of the proxy's Directory, or NoVersion.
	ProxyHeader = "Lengthwise-Proxy"
	// NoVersion is the version of a proxy that has no Directory yet.
	NoVersion = "none"
	// DirectoryHeader answers an authenticated call whose ProxyHeader differs from the replica's version.
	DirectoryHeader = "Lengthwise-Directory"
	// CallerHeader answers an authenticated call that has a ProxyHeader with the caller's name, URL-encoded.
	CallerHeader = "Lengthwise-Caller"
	// ReplicaHeader carries the replica's Member.ID in the answer to a readiness check that has a ProxyHeader.
	ReplicaHeader = "Lengthwise-Replica"
	// ClusterHeader carries Announcement.ClusterID in every answer that has a ReplicaHeader. In a call it names the
	// proxy's cluster, and a replica of another one refuses the call.
	ClusterHeader = "Lengthwise-Cluster"
	// ExposedHeader marks the call of a proxy that other hosts can reach. A replica without API keys refuses it.
	ExposedHeader = "Lengthwise-Exposed"
	// InterimOption, as the Connection header of an HTTP/1.1 call, asks for a 102 response with X-Request-Id once a
	// non-streaming request is accepted. It is a connection option because nginx, which removes those, takes a 102
	// for the final response.
	InterimOption = "lengthwise-interim"
)

// maxEncodedBytes is the size from which a directory omits its pools. By default, nginx takes 4 KiB of headers.
const maxEncodedBytes = 3 << 10

// Member is one replica of the cluster.
type Member struct {
	// ID differs between the replicas of all clusters, and reveals no name.
	ID string `json:"id"`
	// Address is the replica's listen address.
	Address string `json:"address"`
}

// Directory is one replica's view of the cluster.
type Directory struct {
	Members []Member `json:"members"`
	// Leaders holds the index in Members of each shard's leader, or -1. With Partitions, which proxies of release 0.4
	// ignore, it takes the shards from the partitions in turn.
	Leaders []int `json:"leaders"`
	// KeepAliveInterval is the longest silence on a healthy stream.
	KeepAliveInterval time.Duration `json:"keep_alive_ns"`

	// Partitions is indexed by number. It and the following fields are empty in a cluster without partitions.
	Partitions []Partition `json:"partitions,omitempty"`
	// KeyLayout is a request.KeyLayout.
	KeyLayout []byte          `json:"key_layout,omitempty"`
	Pools     map[string]Pool `json:"pools,omitempty"`
}

// Partition has no leaders while it takes no new request.
type Partition struct {
	Leaders []int `json:"leaders,omitempty"`
}

// Pool tells where the servers of a model are.
type Pool struct {
	// SlotCounts is indexed by the partition's number.
	SlotCounts []int `json:"slots"`
	// HasCache is set if even short prompts follow their prefixes.
	HasCache bool `json:"cache,omitempty"`
}

// GetSlotCount returns the slots in the partition with the given number.
func (pool Pool) GetSlotCount(number int) int {
	if number >= len(pool.SlotCounts) {
		return 0
	}
	return pool.SlotCounts[number]
}

// FindLeader returns the index in Members of the leader that a key belongs to, or -1.
func (directory *Directory) FindLeader(digest request.KeyDigest) int {
	leaders := directory.Leaders
	if len(directory.Partitions) > 0 {
		leaders = nil
		if plan := request.KeyLayout(directory.KeyLayout).PlanKey(digest); int(plan.Home) < len(directory.Partitions) {
			leaders = directory.Partitions[plan.Home].Leaders
		}
	}
	if len(leaders) == 0 {
		return -1
	}
	return leaders[digest.Shard(len(leaders))]
}

// Announcement is what a replica sends to proxies.
type Announcement struct {
	// MemberID is the ID of the replica itself.
	MemberID string
	// ClusterID is equal on the replicas of one cluster, and opaque.
	ClusterID string
	// Encoded is the value of DirectoryHeader, and Version its ComputeVersion.
	Encoded, Version string
}

// ComputeMemberID returns the Member.ID of the named replica.
func ComputeMemberID(clusterID, name string) string { return ComputeVersion(clusterID + " " + name) }

// ComputeVersion returns the version of an encoded Directory.
func ComputeVersion(encoded string) string {
	return strconv.FormatUint(xxhash.Sum64String(encoded), 36)
}

// BuildAnnouncement encodes the directory for the replica with the given ID.
func (directory *Directory) BuildAnnouncement(memberID string) Announcement {
	data, _ := json.Marshal(directory) // Strings and integers always encode.
	if base64.RawURLEncoding.EncodedLen(len(data)) > maxEncodedBytes && directory.Pools != nil {
		reduced := *directory
		reduced.Pools = nil
		return reduced.BuildAnnouncement(memberID)
	}
	encoded := base64.RawURLEncoding.EncodeToString(data)
	return Announcement{MemberID: memberID, Encoded: encoded, Version: ComputeVersion(encoded)}
}

// Decode parses the value of DirectoryHeader.
func Decode(encoded string) (*Directory, error) {
	var directory Directory
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err == nil {
		err = json.Unmarshal(data, &directory)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", DirectoryHeader, err)
	}
	for _, partition := range append([]Partition{{directory.Leaders}}, directory.Partitions...) {
		for shard, index := range partition.Leaders {
			if index < -1 || index >= len(directory.Members) {
				return nil, fmt.Errorf("decode %s: leader of shard %d has index=%d, expected -1 to %d",
					DirectoryHeader, shard, index, len(directory.Members)-1)
			}
		}
	}
	return &directory, nil
}
