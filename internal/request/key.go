package request

import (
	"crypto/sha256"
	"encoding/binary"
	"strconv"
	"strings"
)

// homeKeyPrefix and a partition's number start a key that names its preferred home.
const homeKeyPrefix = "lengthwise-home-"

// A digest that has homeMarker at homeMarkerOffset ends in the number of its preferred home. One in 65,536 of the
// other digests does so by chance, which is harmless.
const (
	homeMarker       = 0xffff
	homeMarkerOffset = 13
)

// KeyDigest identifies an idempotency key within one caller's namespace.
type KeyDigest [16]byte

// FormatHomeKey returns an idempotency key whose home is partition for as long as that takes new keys.
func FormatHomeKey(partition uint8, uniqueText string) string {
	return homeKeyPrefix + strconv.Itoa(int(partition)) + "-" + uniqueText
}

// DigestKey returns the digest of caller's idempotency key.
func DigestKey(caller, key string) KeyDigest {
	encoded := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(caller)))
	sum := sha256.Sum256(append(append(encoded, caller...), key...))
	digest := KeyDigest(sum[:])
	if suffix, hasPrefix := strings.CutPrefix(key, homeKeyPrefix); hasPrefix {
		number, _, _ := strings.Cut(suffix, "-")
		if partition, err := strconv.ParseUint(number, 10, 8); err == nil {
			binary.BigEndian.PutUint16(digest[homeMarkerOffset:], homeMarker)
			digest[len(digest)-1] = uint8(partition)
		}
	}
	return digest
}

// Shard returns the index of the shard that stores the key.
func (digest KeyDigest) Shard(shardCount int) int {
	return int(binary.BigEndian.Uint64(digest[:]) % uint64(shardCount))
}

// GetPreferredHome returns the partition that the key's text names.
func (digest KeyDigest) GetPreferredHome() (partition uint8, exists bool) {
	return digest[len(digest)-1], binary.BigEndian.Uint16(digest[homeMarkerOffset:]) == homeMarker
}
