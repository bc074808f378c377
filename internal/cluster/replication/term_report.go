package replication

import (
	"context"
	"slices"

	"lengthwise/internal/cluster/recovery"
)

// TermReport holds one replica's term in each shard. It lets a reader do the majority check of Raft's ReadIndex
// itself, at the same time as it asks the leader, which saves a round trip. See journal/overload-stalls.md.
type TermReport []shardTerm

// shardTerm is zero unless the replica votes in the shard, and has caught up since its start.
type shardTerm struct {
	term, quorumSize uint64
	// voterDigest identifies the cluster and the shard's voters.
	voterDigest uint64
}

// ReportTerms returns the terms at a moment during the call.
func (n *Node) ReportTerms(ctx context.Context) (TermReport, error) {
	report, done := make(TermReport, len(n.shards)), make(chan struct{})
	n.runInline(event{run: func() {
		defer close(done)
		for index, s := range n.shards {
			// An old copy of a disk has an old term, although the replica may have voted in a later one.
			if !n.IsCurrent(index) || s.published.recovering.Load() || !slices.Contains(s.voters, n.id) {
				continue
			}
			report[index] = shardTerm{s.log.term, uint64(recovery.ComputeQuorum(len(s.voters))), n.identity.GetClusterId()}
			for _, id := range s.voters {
				report[index].voterDigest += id
			}
		}
	}})
	if err := n.waitUntilClosed(ctx, done); err != nil {
		return nil, err
	}
	return report, nil
}

// GetTerm returns 0 if the report proves nothing about shard.
func (report TermReport) GetTerm(shard int) uint64 { return report.getShard(shard).term }

func (report TermReport) getShard(shard int) shardTerm {
	if shard >= len(report) {
		return shardTerm{}
	}
	return report[shard]
}

// IsConfirmedBy reports whether no leader of a later term than the report's had been elected in shard when the first of
// reports was made. Those must come from different replicas, and should include this one.
func (report TermReport) IsConfirmedBy(shard int, reports []TermReport) bool {
	own, voterCount := report.getShard(shard), uint64(0)
	for _, other := range reports {
		if voter := other.getShard(shard); voter.term > 0 && voter.term <= own.term && voter.voterDigest == own.voterDigest {
			voterCount++
		}
	}
	return own.term > 0 && voterCount >= own.quorumSize
}

// AppendTo encodes the report.
func (report TermReport) AppendTo(buffer []byte) []byte {
	for _, shard := range report {
		buffer = appendIntegers(buffer, shard.term, shard.quorumSize, shard.voterDigest)
	}
	return buffer
}

// DecodeTermReport returns nil for invalid data.
func DecodeTermReport(data []byte) (report TermReport) {
	for input := (decoder{remaining: data}); len(input.remaining) > 0; {
		report = append(report, shardTerm{input.readInteger(), input.readInteger(), input.readInteger()})
		if input.err != nil {
			return nil
		}
	}
	return report
}
