package gateway

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
)

// The saved clocks let the next run count an outage of all replicas towards retention. The file holds the uptime, the
// store's clocks, and a checksum of those and the boot ID. It is never synced, because a new boot makes it void.

const (
	savedClocksName   = "clocks"
	clockSaveInterval = 500 * time.Millisecond
	integerBytes      = 8
)

// restoreClocks ignores a missing or unreadable file, without which results only expire later.
func (replica *replica) restoreClocks() {
	files, path := replica.directory.fs, replica.directory.getReplicaPath(savedClocksName)
	if len(replica.options.Replication.ForceMembers) > 0 { // The age of a backup must not empty it.
		_ = files.Remove(path)
		return
	}
	file, err := files.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	saved, readError := io.ReadAll(file)
	now, err := replica.options.ReadBootClock()
	if err != nil || readError != nil || len(saved) < 2*integerBytes {
		return
	}
	if content := saved[:len(saved)-integerBytes]; bytes.Equal(saved, appendChecksum(content, now.ID)) {
		replica.store.RestoreClocks(content[integerBytes:], now.Uptime-time.Duration(binary.BigEndian.Uint64(content)))
	}
}

func appendChecksum(content []byte, bootID string) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(content), xxhash.Sum64String(bootID+string(content)))
}

func (replica *replica) saveClocksPeriodically(ctx context.Context) {
	timing.RunPeriodically(ctx, clockSaveInterval, func() {
		// Until a leader has continued the clocks, the file of the previous run is the better one.
		if len(replica.options.Replication.ForceMembers) > 0 || !replica.isTrueForAllShards(replica.node.IsCurrent) {
			return
		}
		if err := replica.saveClocks(); err != nil {
			replica.options.Logger.Debug("cannot save the shard clocks", "error", err)
		}
	})
}

func (replica *replica) saveClocks() error {
	clocks := replica.store.EncodeClocks()
	now, err := replica.options.ReadBootClock()
	if err != nil {
		return err
	}
	path := replica.directory.getReplicaPath(savedClocksName)
	file, err := replica.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := append(binary.BigEndian.AppendUint64(nil, uint64(now.Uptime)), clocks...)
	_, err = file.WriteAt(appendChecksum(content, now.ID), 0)
	return errors.Join(err, file.Close())
}
