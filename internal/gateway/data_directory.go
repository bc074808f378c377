package gateway

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	logDirectoryName   = "log"
	stateDirectoryName = "state"
	// replicaDirectoryName holds the log and the state, so that one rename discards both.
	replicaDirectoryName = "replica"
	// corruptDirectoryName holds the most recently discarded replica directory, for inspection.
	corruptDirectoryName = "corrupt"
)

// dataDirectory is the layout of --data-dir.
type dataDirectory struct {
	fs   vfs.FS
	path string
	// isDamaged is set from the detection of a damaged log or index until the data is discarded.
	isDamaged *atomic.Bool
}

func (directory dataDirectory) getReplicaPath(name string) string {
	return directory.fs.PathJoin(directory.path, replicaDirectoryName, name)
}

func (directory dataDirectory) getPredictorPath(model string) string {
	return directory.getReplicaPath("predictor-" + url.PathEscape(model))
}

func (directory dataDirectory) hasQuarantinedData() bool {
	_, err := directory.fs.Stat(directory.fs.PathJoin(directory.path, corruptDirectoryName))
	return err == nil
}

// quarantine moves the replica's data aside, so that the next start catches up from the peers.
func (directory dataDirectory) quarantine() error {
	corruptPath := directory.fs.PathJoin(directory.path, corruptDirectoryName)
	err := directory.fs.RemoveAll(corruptPath)
	if err == nil {
		err = directory.fs.Rename(directory.getReplicaPath(""), corruptPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("move corrupt data to %s: %w", corruptPath, err)
	}
	directory.isDamaged.Store(false)
	return nil
}
