package request

import (
	"crypto/sha256"
	"encoding/binary"
)

// KeyDigest identifies an idempotency key within one caller's namespace.
type KeyDigest [16]byte

// DigestKey returns the digest of caller's idempotency key.
func DigestKey(caller, key string) KeyDigest {
	encoded := binary.AppendUvarint(make([]byte, 0, 128), uint64(len(caller)))
	sum := sha256.Sum256(append(append(encoded, caller...), key...))
	return KeyDigest(sum[:])
}

// Shard returns the index of the shard that stores the key.
func (digest KeyDigest) Shard(shardCount int) int {
	return int(binary.BigEndian.Uint64(digest[:]) % uint64(shardCount))
}
