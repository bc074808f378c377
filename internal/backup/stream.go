// Package backup copies a running partition into a data directory, and restores a cluster from such directories.
// A Source sends what a replica with an empty disk would get: the shards' snapshots and the chunks of their bodies.
// Save stores them as that replica would, so a backup has no format of its own. See journal/backup.md.
package backup

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
)

// itemKind lists the parts of a stream in their order.
type itemKind uint8

const (
	// logItem has the Records of the log.
	logItem itemKind = iota + 1
	// chunksItem has a payload of the body store as Data.
	chunksItem
	// snapshotItem has the next Data of a shard's snapshot. Empty data ends the snapshot.
	snapshotItem
	// fileItem has the Name and Data of a predictor's file.
	fileItem
	// endItem is the last one, also if it comes early with an Error.
	endItem
)

const maxSnapshotItemBytes = 1 << 20

type item struct {
	Kind        itemKind
	Records     [][]byte
	Data        []byte
	Name, Error string
}

// itemReader reads a stream. Any error, including the sender's, is final.
type itemReader struct {
	decoder *gob.Decoder
	// next is the item that has been received but not taken, or nil.
	next *item
	err  error
}

// takeItem returns the next item if that has kind, and otherwise nil.
func (reader *itemReader) takeItem(kind itemKind) *item {
	if reader.next == nil && reader.err == nil {
		reader.next = &item{}
		if err := reader.decoder.Decode(reader.next); err != nil {
			reader.err = fmt.Errorf("the transfer broke off: %v", err) //nolint:errorlint // io.EOF would end a snapshot.
		} else if reader.next.Error != "" {
			reader.err = errors.New(reader.next.Error)
		}
	}
	if reader.err != nil || reader.next.Kind != kind {
		return nil
	}
	taken := reader.next
	reader.next = nil
	return taken
}

func (reader *itemReader) requireItem(kind itemKind) (*item, error) {
	taken := reader.takeItem(kind)
	if taken == nil && reader.err == nil {
		reader.err = fmt.Errorf("received an item of kind %d, expected %d; use the replicas' release", reader.next.Kind, kind)
	}
	return taken, reader.err
}

// snapshotReader reads one snapshot from a stream.
type snapshotReader struct {
	items    *itemReader
	unread   []byte
	hasEnded bool
}

func (reader *snapshotReader) Read(destination []byte) (int, error) {
	if len(reader.unread) == 0 && !reader.hasEnded {
		next, err := reader.items.requireItem(snapshotItem)
		if err != nil {
			return 0, err
		}
		reader.unread, reader.hasEnded = next.Data, len(next.Data) == 0
	}
	if reader.hasEnded {
		return 0, io.EOF
	}
	count := copy(destination, reader.unread)
	reader.unread = reader.unread[count:]
	return count, nil
}

// snapshotWriter passes a snapshot's bytes on as items.
type snapshotWriter func(item) error

func (send snapshotWriter) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, maxSnapshotItemBytes) {
		if err := send(item{Kind: snapshotItem, Data: part}); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}
