package backup

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
)

const (
	// barrierTimeout outlasts an election.
	barrierTimeout = 10 * time.Second
	// bytesPerSecond leaves disk and network bandwidth for live traffic.
	bytesPerSecond = 128 << 20
)

// Source is a running replica.
type Source struct {
	Node   *replication.Node
	Store  *store.Store
	Bodies *bodystore.Store
	FS     vfs.FS
	// Directory is the replica's datadirectory.Replica.
	Directory string
}

// WriteStream writes the input of Save, which has everything that was committed before the call. It also passes its
// error on through that stream.
func (source Source) WriteStream(ctx context.Context, destination io.Writer) error {
	encoder := gob.NewEncoder(destination)
	err := source.sendItems(ctx, func(next item) error {
		startTime := time.Now()
		if err := encoder.Encode(next); err != nil {
			return err
		}
		timing.SleepUntil(ctx, startTime.Add(time.Duration(len(next.Data))*time.Second/bytesPerSecond))
		return ctx.Err()
	})
	end := item{Kind: endItem}
	if err != nil {
		end.Error = err.Error()
	}
	return errors.Join(err, encoder.Encode(end))
}

func (source Source) sendItems(ctx context.Context, send func(item) error) error {
	if err := source.waitUntilCurrent(ctx); err != nil {
		return err
	}
	// All snapshots are opened first, so that they are of nearly the same moment.
	var (
		snapshots []replication.Snapshot
		indexes   []uint64
		digests   []byte
	)
	for _, shard := range source.Store.GetShards() {
		snapshot, needed, err := shard.OpenSnapshotWithBodies()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		snapshots, indexes, digests = append(snapshots, snapshot), append(indexes, snapshot.Index()), append(digests, needed...)
	}
	records, err := source.Node.ExportLog(indexes)
	if err != nil {
		return err
	}
	if err := send(item{Kind: logItem, Records: records}); err != nil {
		return err
	}
	sendChunks := func(payload []byte) error { return send(item{Kind: chunksItem, Data: payload}) }
	if err := source.Bodies.Export(ctx, digests, sendChunks); err != nil {
		return fmt.Errorf("read the request bodies and files: %w", err)
	}
	for index, snapshot := range snapshots {
		if _, err := snapshot.WriteTo(snapshotWriter(send)); err != nil {
			return fmt.Errorf("read shard %d: %w", index, err)
		}
		if err := send(item{Kind: snapshotItem}); err != nil {
			return err
		}
	}
	return source.sendPredictors(send)
}

func (source Source) waitUntilCurrent(ctx context.Context) error {
	if reason := source.Node.GetWaitReason(); reason != "" {
		return errors.New(reason)
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	var barriers errgroup.Group
	for index := range source.Store.GetShards() {
		barriers.Go(func() error { return source.Node.ReadBarrier(ctx, index) })
	}
	if err := barriers.Wait(); err != nil {
		return fmt.Errorf("no majority confirmed within %s that its data is current: %w", barrierTimeout, err)
	}
	return nil
}

// sendPredictors skips a file that it cannot read: that is a temporary one, or a predictor learns again.
func (source Source) sendPredictors(send func(item) error) error {
	names, err := source.FS.List(source.Directory)
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, datadirectory.PredictorPrefix) {
			if data, readError := readFile(source.FS, source.FS.PathJoin(source.Directory, name)); readError == nil {
				err = send(item{Kind: fileItem, Name: name, Data: data})
			}
		}
	}
	return err
}

func readFile(files vfs.FS, path string) ([]byte, error) {
	file, err := files.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
