package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/request"
)

// keySeal holds the layout below which a shard stores no new key, and tracks the keys of older layouts.
type keySeal struct {
	layout request.KeyLayout
	// lastOldSerial and oldKeyExpiryClock are those fields of KeySeal.
	lastOldSerial     uint64
	oldKeyExpiryClock int64
	// lastKeyExpiryClock is at least the clock at which the last claim, or key of a finished request, expires.
	lastKeyExpiryClock int64
	// hasNoOldRequest caches that every request up to lastOldSerial has ended.
	hasNoOldRequest bool
}

func loadKeySeal(reader pebble.Reader, space keyspace, stored *KeySeal) (keySeal, error) {
	seal := keySeal{
		layout:        request.KeyLayout(stored.GetLayout()),
		lastOldSerial: stored.GetLastOldSerial(), oldKeyExpiryClock: stored.GetOldKeyExpiryClock(),
	}
	lower := space.buildTableKey(expiryTable)
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: space.buildTableKey(expiryTable + 1)})
	if err != nil {
		return keySeal{}, err
	}
	if iterator.Last() {
		seal.lastKeyExpiryClock = int64(binary.BigEndian.Uint64(iterator.Key()[len(lower):]))
	}
	return seal, errors.Join(iterator.Error(), iterator.Close())
}

// encode returns nil in a cluster without partitions.
func (seal *keySeal) encode() *KeySeal {
	if seal.layout == "" {
		return nil
	}
	return &KeySeal{Layout: []byte(seal.layout), LastOldSerial: seal.lastOldSerial, OldKeyExpiryClock: seal.oldKeyExpiryClock}
}

// recordExpiry follows the storing of a key that expires. isOld tells that it predates the layout's last join or loss.
func (seal *keySeal) recordExpiry(expiryClock int64, isOld bool) {
	seal.lastKeyExpiryClock = max(seal.lastKeyExpiryClock, expiryClock)
	if isOld {
		seal.oldKeyExpiryClock = max(seal.oldKeyExpiryClock, expiryClock)
	}
}

// mergeKeyLayout requires that the caller holds mutex, as do the following functions up to GetKeyLayout.
func (shard *Shard) mergeKeyLayout(layout []byte) {
	seal := &shard.keySeal
	merged := seal.layout.Merge(request.KeyLayout(layout))
	if merged.HasDisplacedKeys(seal.layout) {
		seal.lastOldSerial, seal.oldKeyExpiryClock, seal.hasNoOldRequest = shard.lastSerial, seal.lastKeyExpiryClock, false
	}
	if merged != seal.layout {
		seal.layout = merged
		shard.publishedKeyLayout.Store(new(merged))
	}
}

// admitKey seals the shard with the route's layout, and reports whether the key is then free for a request or a claim.
func (shard *Shard) admitKey(digest []byte, route *request.KeyRoute, lookupIndex uint64) (bool, error) {
	shard.mergeKeyLayout(route.GetLayout())
	if !request.KeyLayout(route.GetLayout()).Covers(shard.keySeal.layout) {
		return false, nil
	}
	record, err := shard.findAppliedKey(request.KeyDigest(digest), lookupIndex)
	return err == nil && (record == nil || route.MayReplace(record.Claim)), err
}

// findAppliedKey returns nil for a key that has not changed since the leader's lookup at lookupIndex, unless it is in
// memory. It reads the database only if that lookup is older than the keys in memory. That happens
// for a few entries after a restart or a snapshot, and for every entry of a log in format 1.
func (shard *Shard) findAppliedKey(digest request.KeyDigest, lookupIndex uint64) (record *KeyRecord, err error) {
	record = cmp.Or(shard.keys[digest], shard.writtenKeys[digest])
	if record == nil && lookupIndex < shard.evictedKeyIndex {
		record, err = shard.store.readKey(shard.space, digest)
	}
	if err != nil || record == nil || hasExpired(record.ExpiryClock, shard.clock) {
		return nil, err
	}
	return record, nil
}

func (shard *Shard) applyClaimKey(record *request.ClaimKey) error {
	digest := request.KeyDigest(record.KeyDigest)
	if record.Route != nil {
		if isAdmitted, err := shard.admitKey(record.KeyDigest, record.Route, record.KeyLookupIndex); !isAdmitted {
			return err
		}
	} else if stored, err := shard.findAppliedKey(digest, 0); stored.GetClaim().GetNonce() != record.Claim.Nonce {
		return err
	}
	expiryClock := shard.computeExpiry(record.Retention)
	shard.keys[digest] = &KeyRecord{Claim: record.Claim, ExpiryClock: expiryClock}
	isOld := record.Route == nil && int(record.Claim.MemberCount) < shard.keySeal.layout.CountMembers()
	shard.keySeal.recordExpiry(expiryClock, isOld)
	return nil
}

// GetKeyLayout returns the applied layout. It takes no lock.
func (shard *Shard) GetKeyLayout() request.KeyLayout { return *shard.publishedKeyLayout.Load() }

// GetRemainingRetention returns the microseconds for which a record of FindKey is kept.
func (shard *Shard) GetRemainingRetention(record *KeyRecord) int64 {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return record.ExpiryClock - shard.clock
}

// GetKeyProgress returns the progress of the locally applied logs.
// What it reports stays true, so a lagging replica only reports it later.
func (store *Store) GetKeyProgress() *request.KeyProgress {
	var layout request.KeyLayout
	progress := &request.KeyProgress{IsSettled: true}
	for index, shard := range store.GetShards() {
		shard.mutex.Lock()
		progress.IsSettled = progress.IsSettled && (index == 0 || shard.keySeal.layout == layout) && !shard.hasOldKey()
		layout = layout.Merge(shard.keySeal.layout)
		shard.mutex.Unlock()
	}
	progress.Layout = []byte(layout)
	return progress
}

// IsDrained reports whether the shards, which belong to the given partition, store no request, result, key or object, and
// accept none any more.
func (store *Store) IsDrained(partition uint8) bool {
	return !slices.ContainsFunc(store.GetShards(), func(shard *Shard) bool {
		shard.mutex.Lock()
		defer shard.mutex.Unlock()
		return !shard.keySeal.layout.IsLeaving(partition) || len(shard.live)+len(shard.objects.objects) > 0 ||
			max(shard.keySeal.lastKeyExpiryClock, shard.lastExpiryClock) > shard.clock
	})
}

// hasOldKey requires that the caller holds mutex.
func (shard *Shard) hasOldKey() bool {
	seal := &shard.keySeal
	if seal.oldKeyExpiryClock > shard.clock {
		return true
	}
	if !seal.hasNoOldRequest {
		for serial := range shard.live {
			if serial <= seal.lastOldSerial {
				return true
			}
		}
		seal.hasNoOldRequest = true
	}
	return false
}
