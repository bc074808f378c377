package backup

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
)

// partitionPrefix precedes a partition's name in that of its data directory. An undivided cluster's is undividedName.
const (
	partitionPrefix = "partition-"
	undividedName   = "cluster"
)

// logger drops the packages' warnings, whose remedies are those of a running replica. Errors are returned.
var logger = slog.New(slog.DiscardHandler)

// FormatDirectoryName returns the name of a partition's data directory within a backup.
func FormatDirectoryName(partition string) string {
	if partition == "" {
		return undividedName
	}
	return partitionPrefix + partition
}

// Summary describes the data directory of one partition.
type Summary struct {
	ByteCount uint64 `json:"byte_count"`
	// DamagedCount counts the requests, files and batches of which a part is missing.
	DamagedCount int64 `json:"damaged_count"`
}

// replicaDirectory is the path of a datadirectory.Replica that no replica has open.
type replicaDirectory string

func (directory replicaDirectory) getPath(name string) string {
	return filepath.Join(string(directory), name)
}

func (directory replicaDirectory) openStore(shardCount int) (*store.Store, error) {
	return store.Open(store.Options{Directory: directory.getPath(datadirectory.State), ShardCount: shardCount, Logger: logger})
}

func (directory replicaDirectory) openBodies(ctx context.Context) (bodystore.Archive, error) {
	return bodystore.OpenArchive(ctx, packfile.Directory{FS: vfs.Default, Path: directory.getPath(datadirectory.Bodies)}, logger)
}

// writeFile durably creates the file with the relative path name.
func (directory replicaDirectory) writeFile(name string, content io.Reader) error {
	if !filepath.IsLocal(name) {
		return fmt.Errorf("file name %q, expected a path within the backup", name)
	}
	path := directory.getPath(name)
	if err := database.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Sync(), file.Close(), database.SyncDirectory(vfs.Default, filepath.Dir(path)))
}

// inspect reads every record of state and of the bodies.
func (directory replicaDirectory) inspect(ctx context.Context, state *store.Store) (summary Summary, err error) {
	bodies, err := directory.openBodies(ctx)
	if err != nil {
		return summary, err
	}
	for _, shard := range state.GetShards() {
		snapshot, err := shard.OpenSnapshot()
		if err != nil {
			return summary, err
		}
		_, err = snapshot.WriteTo(io.Discard)
		if err := errors.Join(err, snapshot.Close(), ctx.Err(), shard.VisitBodies(func(digests []byte) {
			if !bodies.HasChunks(digests) {
				summary.DamagedCount++
			}
		})); err != nil {
			return summary, err
		}
	}
	summary.DamagedCount += state.GetDamageStatus().FoundCount
	summary.ByteCount = state.GetDiskBytes() + bodies.GetDiskBytes()
	return summary, nil
}

// Save writes the stream of a Source to the new dataDirectory, and reads it back. After an error that is incomplete.
func Save(ctx context.Context, stream io.Reader, dataDirectory string) (_ Summary, err error) {
	directory := replicaDirectory(filepath.Join(dataDirectory, datadirectory.Replica))
	items := &itemReader{decoder: gob.NewDecoder(stream)}
	first, err := items.requireItem(logItem)
	if err != nil {
		return Summary{}, err
	}
	indexes, err := replication.ImportLog(
		replication.Options{Directory: directory.getPath(datadirectory.Log), Logger: logger}, first.Records)
	if err != nil {
		return Summary{}, err
	}
	if err := directory.saveBodies(ctx, items); err != nil {
		return Summary{}, err
	}
	state, err := directory.openStore(len(indexes))
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	for index, shard := range state.GetShards() {
		snapshot := &snapshotReader{items: items}
		if err := shard.Restore(indexes[index], snapshot); err != nil {
			return Summary{}, err
		}
		if _, err := io.Copy(io.Discard, snapshot); err != nil {
			return Summary{}, err
		}
	}
	for file := items.takeItem(fileItem); file != nil; file = items.takeItem(fileItem) {
		if err := directory.writeFile(file.Name, bytes.NewReader(file.Data)); err != nil {
			return Summary{}, err
		}
	}
	if _, err := items.requireItem(endItem); err != nil {
		return Summary{}, err
	}
	return directory.inspect(ctx, state)
}

func (directory replicaDirectory) saveBodies(ctx context.Context, items *itemReader) error {
	bodies, err := directory.openBodies(ctx)
	for err == nil {
		next := items.takeItem(chunksItem)
		if next == nil {
			return items.err
		}
		err = bodies.Import(next.Data)
	}
	return err
}
