package replication

import (
	"cmp"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
)

// markerName is a file beside the log directory that contains its own file ID, so a copy of it has the wrong content.
// Each run replaces it, which also reveals an old copy that was written over the existing files.
// See journal/bug-unprovable-logs.md.
const markerName = "file-id"

func (n *Node) getMarkerPath() string {
	return n.options.FS.PathJoin(n.options.FS.PathDir(n.options.Directory), markerName)
}

// detectCopiedFiles returns false without a readable marker, which earlier releases did not write.
func (n *Node) detectCopiedFiles() bool {
	file, err := n.options.FS.Open(n.getMarkerPath())
	if err != nil {
		return false
	}
	defer file.Close()
	storedID, err := io.ReadAll(file)
	if err != nil || string(storedID) == n.options.readFileID(file) {
		return false
	}
	n.options.Logger.Info("the data directory is a copy; this replica relies on no other copy for its recovery")
	return true
}

// renewMarkerAfterRecovery waits, because a copy that restarts before it has caught up may still lack entries.
func (n *Node) renewMarkerAfterRecovery() {
	for n.isRecovering() {
		if !timing.Sleep(n.ctx, heartbeatInterval) {
			return
		}
	}
	if !n.waitUntilSynced() {
		return
	}
	if err := n.writeMarker(); err != nil {
		n.options.Logger.Warn("cannot write the file that reveals a copied data directory", "error", err)
	}
	n.raiseRecoveryNumber()
}

// waitUntilSynced waits for the records that were queued before the call. It returns false if the node stops first.
func (n *Node) waitUntilSynced() bool {
	var sequence uint64
	for isSynced := false; !isSynced; {
		err := n.callOnLoop(func() error {
			sequence = cmp.Or(sequence, n.lastSequence)
			isSynced = n.syncedSequence >= sequence
			return nil
		})
		if err != nil || !isSynced && !timing.Sleep(n.ctx, tickInterval) {
			return false
		}
	}
	return true
}

func (n *Node) writeMarker() error {
	files, path := n.options.FS, n.getMarkerPath()
	directory, err := files.OpenDir(files.PathDir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if n.options.readFileID(directory) == "" {
		return files.RemoveAll(path) // It may have come from another file system.
	}
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, n.options.readFileID(file))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(files.Rename(path+".new", path), directory.Sync())
}
