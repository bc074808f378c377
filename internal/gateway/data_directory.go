package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/cluster/datadirectory"
)

const (
	// corruptDirectoryName holds the most recently discarded replica directory, for inspection.
	corruptDirectoryName = "corrupt"
	// keptBodyDirectoryName holds the body store while the rest is discarded.
	keptBodyDirectoryName = "kept-bodies"
)

// dataDirectory is the layout of --data-dir.
type dataDirectory struct {
	fs   vfs.FS
	path string
	// isDamaged is set from the detection of a damaged log or index until the data is discarded.
	isDamaged *atomic.Bool
}

func (directory dataDirectory) getReplicaPath(name string) string {
	return directory.fs.PathJoin(directory.path, datadirectory.Replica, name)
}

func (directory dataDirectory) getPredictorPath(model string) string {
	return directory.getReplicaPath(datadirectory.PredictorPrefix + url.PathEscape(model))
}

func (directory dataDirectory) hasQuarantinedData() bool {
	_, err := directory.fs.Stat(directory.fs.PathJoin(directory.path, corruptDirectoryName))
	return err == nil
}

// quarantine moves the replica's data aside, so that the next start catches up from the peers. It sets the
// bodies apart for restoreBodies: an intact peer may lack a chunk, and each chunk has its own checksum.
func (directory dataDirectory) quarantine() error {
	corruptPath := directory.fs.PathJoin(directory.path, corruptDirectoryName)
	err := directory.fs.RemoveAll(corruptPath)
	if err == nil {
		err = directory.moveIfPresent(directory.getReplicaPath(datadirectory.Bodies), directory.getKeptBodyPath())
	}
	if err == nil {
		err = directory.moveIfPresent(directory.getReplicaPath(""), corruptPath)
	}
	if err != nil {
		return fmt.Errorf("move corrupt data to %s: %w", corruptPath, err)
	}
	directory.isDamaged.Store(false)
	return nil
}

func (directory dataDirectory) getKeptBodyPath() string {
	return directory.fs.PathJoin(directory.path, keptBodyDirectoryName)
}

// restoreBodies completes a quarantine, also one that a crash has interrupted.
func (directory dataDirectory) restoreBodies() error {
	return directory.moveIfPresent(directory.getKeptBodyPath(), directory.getReplicaPath(datadirectory.Bodies))
}

// moveIfPresent durably renames sourcePath, if that exists.
func (directory dataDirectory) moveIfPresent(sourcePath, targetPath string) error {
	files := directory.fs
	_, err := files.Stat(sourcePath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = database.CreateDirectory(files, files.PathDir(targetPath))
	}
	if err != nil {
		return err
	}
	return errors.Join(files.Rename(sourcePath, targetPath),
		database.SyncDirectory(files, files.PathDir(targetPath)), database.SyncDirectory(files, files.PathDir(sourcePath)))
}
