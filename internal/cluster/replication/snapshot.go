package replication

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
)

const (
	// maxConcurrentSnapshots limits the transfers that one replica sends.
	maxConcurrentSnapshots = 2
	snapshotRetryDelay     = 500 * time.Millisecond
)

// startSnapshotTransfer sends the state machine's state on its own goroutine
// and connection.
func (s *shard) startSnapshotTransfer(id, term uint64) {
	n, p := s.node, s.node.peers[id]
	if p == nil || s.snapshotRecipients[id] != nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	s.snapshotRecipients[id] = cancel
	hold := &logHold{startTime: n.now, deadline: never, lastIndex: math.MaxUint64}
	if s.leadership != nil {
		s.leadership.logHolds[id] = hold
	}
	n.goroutines.Go(func() {
		defer cancel()
		err := s.sendSnapshot(ctx, p.name, term)
		if err != nil {
			s.logger.Info("snapshot transfer failed", "peer", p.name, "error", err)
			timing.Sleep(ctx, snapshotRetryDelay)
		}
		n.postFunction(func() {
			delete(s.snapshotRecipients, id)
			if hold.deadline, hold.lastIndex = n.now, s.log.getLastIndex(); err == nil {
				hold.deadline += n.now - hold.startTime + logHoldGracePeriod
			}
			// Also after a failure, Raft then first probes at the snapshot's index. A restarted peer often has that
			// entry, and an unneeded snapshot would interrupt its clients. Any other peer rejects the probe.
			s.raft.ReportSnapshot(id, raft.SnapshotFinish)
			s.markPending()
		})
	})
}

func (s *shard) cancelSnapshotTransfer(id uint64) {
	if cancel := s.snapshotRecipients[id]; cancel != nil {
		cancel()
	}
}

// buildSnapshotHeader runs on the event loop. After a restart index can exceed the commit index,
// which may not advance without the recipient. A leader's log has those entries.
func (s *shard) buildSnapshotHeader(index, term uint64) (*schema.SnapshotHeader, error) {
	if s.leadership == nil || s.leadership.term != term || index < s.log.base.Index || index > s.log.getLastIndex() {
		return nil, fmt.Errorf("term=%d has ended, or snapshot index=%d is not in the log", term, index)
	}
	return &schema.SnapshotHeader{
		ClusterId: s.node.identity.ClusterId, Shard: uint32(s.number), LeaderTerm: term, Base: s.log.buildBase(index),
	}, nil
}

func (s *shard) sendSnapshot(ctx context.Context, recipient string, term uint64) error {
	n := s.node
	if err := n.snapshotSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.snapshotSlots.Release(1)
	snapshot, err := s.applier.stateMachine.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var header *schema.SnapshotHeader
	if err := n.callOnLoop(func() (err error) {
		header, err = s.buildSnapshotHeader(snapshot.Index(), term)
		return err
	}); err != nil {
		return err
	}
	connection, err := n.options.Transport.OpenStream(ctx, recipient, transport.KindSnapshot)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := writeSnapshot(newChunkWriter(ctx, connection), header, snapshot); err != nil {
		return err
	}
	return readConfirmation(connection)
}

func writeSnapshot(chunks *chunkWriter, header *schema.SnapshotHeader, snapshot Snapshot) error {
	if err := chunks.writeChunk(transport.MustMarshal(header)); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(chunks, maxChunkBytes)
	if _, err := snapshot.WriteTo(buffered); err != nil {
		return err
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	return chunks.writeChunk(nil)
}

func (n *Node) handleSnapshotStream(from string, connection net.Conn) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err := n.receiveSnapshot(from, connection, cancel); err != nil {
		n.options.Logger.Info("snapshot not installed", "peer", from, "error", err)
	}
}

func (n *Node) receiveSnapshot(from string, connection net.Conn, cancel context.CancelFunc) error {
	chunks := &chunkReader{connection: connection}
	encoded, err := chunks.readChunk()
	if err != nil {
		return err
	}
	header := &schema.SnapshotHeader{}
	if err := header.UnmarshalVT(encoded); err != nil {
		return err
	}
	if header.ClusterId != n.clusterID.Load() || int(header.Shard) >= len(n.shards) || header.Base.GetMembership() == nil {
		return fmt.Errorf("unexpected snapshot for cluster_id=%016x shard=%d", header.ClusterId, header.Shard)
	}
	result := make(chan error, 1)
	n.postFunction(func() { n.shards[header.Shard].installSnapshot(n.getPeer(from), header, chunks, cancel, result) })
	select {
	case err = <-result:
	case <-n.ctx.Done():
		err = ErrClosed
	}
	if err != nil {
		return fmt.Errorf("shard=%d index=%d: %w", header.Shard, header.Base.Index, err)
	}
	n.counters.receivedSnapshots.Add(1)
	return writeConfirmation(connection)
}

// isInstalling is true until the log has synced the snapshot. Only then does the leader
// resume its appends, so a replica with a stalled disk would fall behind again at once.
func (s *shard) isInstalling() bool { return s.installing || s.node.syncedSequence < s.installSequence }

// installSnapshot restores the state machine first and informs Raft afterwards.
// If the replica crashes in between, or Raft ignores the message, the state
// machine is merely ahead of the log.
func (s *shard) installSnapshot(
	sender *peer, header *schema.SnapshotHeader, reader io.Reader, cancel context.CancelFunc, result chan<- error,
) {
	if s.raft == nil || s.isInstalling() || header.LeaderTerm < s.log.term {
		result <- errors.New("shard is awaiting peer reports, installing another snapshot or in a later term")
		return
	}
	s.installing, s.installTerm, s.cancelInstall = true, header.LeaderTerm, cancel
	s.updateFreshness()
	s.applier.queueFunction(func() {
		err := s.applier.restoreSnapshot(header.Base.Index, reader)
		s.node.postFunction(func() {
			s.installing, s.cancelInstall = false, nil
			if err == nil {
				s.installedBase = header.Base
				s.stepMessage(&raftpb.Message{
					Type: raftpb.MsgSnap.Enum(), From: &sender.id, Term: &header.LeaderTerm, Snapshot: buildRaftSnapshot(header.Base),
				})
				s.drainReady()
				s.installSequence, s.node.pendingWrite.isUrgent = s.node.lastSequence, true
			}
			result <- err
		})
	})
}

// cancelOutdatedInstall ends the transfer from a deposed leader, which cannot do that itself while it is silent.
func (s *shard) cancelOutdatedInstall() {
	if s.cancelInstall != nil && s.installTerm < s.log.term {
		s.cancelInstall()
	}
}

// restoreSnapshot never moves the state machine backward. An index that it has
// already applied is either durable or committed in the log.
func (a *applier) restoreSnapshot(index uint64, reader io.Reader) error {
	if index > a.appliedIndex.Load() {
		if err := a.stateMachine.Restore(index, reader); err != nil {
			return err
		}
		a.appliedIndex.Store(index)
	}
	_, err := io.Copy(io.Discard, reader)
	return err
}
