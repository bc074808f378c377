package backup

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/wal"
)

// Files passes each regular file of a backup to visit, with its slash-separated path.
type Files func(visit func(name string, content io.Reader) error) error

// ReadDirectory returns the files under root.
func ReadDirectory(root string) Files {
	return func(visit func(string, io.Reader) error) error {
		if _, err := os.ReadDir(root); err != nil {
			return err
		}
		files := os.DirFS(root)
		return fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			file, err := files.Open(name)
			if err != nil {
				return err
			}
			defer file.Close()
			return visit(path.Join(filepath.Base(root), name), file)
		})
	}
}

// ReadArchive returns the files of a tar archive.
func ReadArchive(archive io.Reader) Files {
	return func(visit func(string, io.Reader) error) error {
		for reader := tar.NewReader(archive); ; {
			header, err := reader.Next()
			switch {
			case errors.Is(err, io.EOF):
				_, err = io.Copy(io.Discard, archive) // The writer of a pipe would fail on its padding.
				return err
			case err != nil:
				return fmt.Errorf("expected a complete, uncompressed tar archive: %w", err)
			case header.Typeflag == tar.TypeReg:
				if err := visit(header.Name, reader); err != nil {
					return err
				}
			}
		}
	}
}

// Target is the replica that receives its partition's part of a backup.
type Target struct {
	Name, Partition, DataDirectory string
	// Members are the configured replicas of Partition.
	Members    []replication.Member
	ShardCount int
	// IsOnlyPartition lets it take the backup of an undivided cluster.
	IsOnlyPartition bool
	// AllowsDamage accepts a backup with a Summary.DamagedCount.
	AllowsDamage bool
}

// Restore leaves a verified copy in datadirectory.Restored, or nothing. The replica may be running, as long as it
// belongs to no cluster.
func Restore(ctx context.Context, files Files, target Target) (Summary, error) {
	if err := checkEmpty(vfs.Default, target.DataDirectory); err != nil {
		return Summary{}, err
	}
	restoredPath := filepath.Join(target.DataDirectory, datadirectory.Restored)
	if _, err := os.Stat(restoredPath); err == nil {
		return Summary{}, fmt.Errorf("%s holds an earlier restore; start the replica, or delete that directory", restoredPath)
	}
	var summary Summary
	err := CreateAtomically(restoredPath, func(stagingPath string) (err error) {
		if err := replicaDirectory(stagingPath).copyPartition(ctx, files, target); err != nil {
			return err
		}
		summary, err = replicaDirectory(stagingPath).convertCopy(ctx, target)
		return err
	})
	return summary, err
}

// copyPartition finds the partition's directory at any depth, because an archive may have leading directories.
func (directory replicaDirectory) copyPartition(ctx context.Context, files Files, target Target) error {
	expected, found, copiedPath := FormatDirectoryName(target.Partition), map[string]bool{}, ""
	err := files(func(name string, content io.Reader) error {
		const separator = "/" + datadirectory.Replica + "/"
		index := strings.LastIndex(name, separator)
		if index < 0 {
			return nil
		}
		parent := path.Base(name[:index])
		if found[parent] = true; parent != expected && (parent != undividedName || !target.IsOnlyPartition) {
			return nil
		}
		if copiedPath != "" && copiedPath != name[:index] {
			return fmt.Errorf("expected one backup, found %s and %s", copiedPath, name[:index])
		}
		copiedPath = name[:index]
		return errors.Join(ctx.Err(), directory.writeFile(name[index+len(separator):], content))
	})
	if err == nil && copiedPath == "" {
		return fmt.Errorf("expected the directory %q of `lengthwise backup` for replica %s, found %q",
			expected, target.Name, slices.Sorted(maps.Keys(found)))
	}
	return err
}

// convertCopy verifies the files, and makes them the target's.
func (directory replicaDirectory) convertCopy(ctx context.Context, target Target) (_ Summary, err error) {
	state, err := directory.openStore(target.ShardCount)
	if err != nil {
		return Summary{}, err
	}
	defer func() { err = errors.Join(err, state.Close()) }()
	options := replication.Options{
		Name: target.Name, Members: target.Members, Directory: directory.getPath(datadirectory.Log), Logger: logger,
	}
	for _, shard := range state.GetShards() {
		options.StateMachines = append(options.StateMachines, shard)
	}
	if err := replication.RestoreLog(options); err != nil {
		return Summary{}, err
	}
	summary, err := directory.inspect(ctx, state)
	if err == nil && summary.DamagedCount > 0 && !target.AllowsDamage {
		err = fmt.Errorf("%d requests, files or batches of the backup are damaged or incomplete; use another copy, "+
			"or pass --allow-damage to lose only those", summary.DamagedCount)
	}
	return summary, err
}

// CreateAtomically has fill write a temporary directory, and then durably renames that to the new path.
func CreateAtomically(path string, fill func(stagingPath string) error) error {
	parent := filepath.Dir(path)
	if err := database.CreateDirectory(vfs.Default, parent); err != nil {
		return err
	}
	stagingPath, err := os.MkdirTemp(parent, filepath.Base(path)+".incomplete-")
	if err != nil {
		return err
	}
	if err = fill(stagingPath); err == nil {
		err = os.Rename(stagingPath, path)
	}
	return errors.Join(err, os.RemoveAll(stagingPath), database.SyncDirectory(vfs.Default, parent))
}

// checkEmpty passes if the replica has never belonged to a cluster.
func checkEmpty(files vfs.FS, dataDirectory string) error {
	record, err := wal.ReadLastRecord(files, files.PathJoin(dataDirectory, datadirectory.Replica, datadirectory.Log))
	if err != nil || record != nil {
		return errors.Join(fmt.Errorf("%s has the data of a cluster, which a restore does not replace; stop all replicas "+
			"and empty their data directories first", dataDirectory), err)
	}
	return nil
}

// ActivateRestored precedes a replica's start. It completes a Restore, if there is one.
func ActivateRestored(files vfs.FS, dataDirectory string) error {
	restoredPath := files.PathJoin(dataDirectory, datadirectory.Restored)
	if _, err := files.Stat(restoredPath); err != nil {
		return nil // The start itself reports an unreadable data directory.
	}
	if err := checkEmpty(files, dataDirectory); err != nil {
		return fmt.Errorf("%w; or to keep that data, delete %s", err, restoredPath)
	}
	// The lock fails while another process runs on the empty directory.
	replicaPath := files.PathJoin(dataDirectory, datadirectory.Replica)
	log, err := wal.Open(files, files.PathJoin(replicaPath, datadirectory.Log), logger, func(uint64, []byte) error { return nil })
	if err != nil {
		return err
	}
	if err := errors.Join(log.Close(), files.RemoveAll(replicaPath)); err != nil {
		return err
	}
	return errors.Join(files.Rename(restoredPath, replicaPath), database.SyncDirectory(files, dataDirectory))
}
