package replication

import (
	"context"
	"slices"
	"time"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/wal"
)

// restartState is what a run prepares for the next one: the sync marker and the token of the package recovery.
type restartState struct {
	// hasNamedRun is true once a queued replica record has this run's incarnation.
	hasNamedRun bool
	// recoveredSequence follows the entries with which the recovery has replaced any that were forgotten.
	recoveredSequence uint64
	// prepared is the token that Close writes.
	prepared *schema.RestartToken
	// writtenSequence is the last record on disk. It and hasWriteFailed belong to the writer goroutine.
	writtenSequence uint64
	hasWriteFailed  bool
}

// PrepareRestart lets the next start succeed with only the peers that are reachable now, if those form a majority with
// this replica and keep running. Call it shortly before Close. Peers that do not answer before ctx ends do not count.
func (n *Node) PrepareRestart(ctx context.Context) {
	token := &schema.RestartToken{Value: generateID()}
	for isComplete := false; ; time.Sleep(tickInterval) {
		err := n.callOnLoop(func() error {
			if isComplete = n.isRecovering(); isComplete {
				return nil
			}
			isComplete = n.collectHolders(token) && n.isRecoverySynced()
			if n.isRecoverySynced() {
				n.restart.prepared = token
			}
			return nil
		})
		if isComplete || err != nil || ctx.Err() != nil {
			return
		}
	}
}

// collectHolders reports whether every reachable peer holds token, and sends it to the others.
func (n *Node) collectHolders(token *schema.RestartToken) (isComplete bool) {
	token.Holders, isComplete = nil, true
	for _, p := range n.peers {
		switch {
		case !p.isReachable():
		case p.report.GetRestartToken() == token.Value:
			token.Holders = append(token.Holders, p.id)
		default:
			isComplete = false
			n.sendPoll(p, token.Value)
		}
	}
	return isComplete
}

// writeRestartToken runs in Close, once the node can promise nothing more.
func (n *Node) writeRestartToken() error {
	r := &n.restart
	if r.prepared == nil || r.hasWriteFailed {
		return nil
	}
	mustClearMarker := func(s *shard) bool {
		return recovery.MustClearMarker(buildConfState(s.log.getCommittedMembership()).Voters, r.prepared.Holders)
	}
	if slices.ContainsFunc(n.shards, mustClearMarker) {
		if err := n.options.SyncMarker.Store(recovery.Marker{}); err != nil {
			return err
		}
	}
	r.prepared.StopTime = time.Now().UnixNano()
	header, body := n.encodeReplicaRecord(r.prepared)
	return n.writer.WriteRecords([]wal.Record{{Sequence: r.writtenSequence + 1, Header: header, Body: body}})
}
