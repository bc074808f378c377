package store

import (
	"bytes"
	"cmp"
	"time"

	"lengthwise/internal/cluster/transport"
)

const (
	// maxPeerClockLag is the most that a peer may have missed of its leader's term. Its estimate assumes that the
	// leader's clock kept running in that part.
	maxPeerClockLag = 10 * time.Second
)

// clockReport says that the leader of Term had Clock at least Age ago.
type clockReport struct {
	Term  uint64
	Clock int64
	Age   time.Duration
}

// peerClock is a clockReport in local time.
type peerClock struct {
	term   uint64
	clock  int64
	origin time.Time
}

func (report clockReport) convertToLocalTime() peerClock {
	origin := time.Now().Add(-report.Age - time.Duration(report.Clock)*time.Microsecond)
	return peerClock{report.Term, report.Clock, origin}
}

// ExchangeClocks tells each peer that connects how long ago the shards' clocks last advanced. A restarted replica
// that becomes a leader thus counts an outage through which another has run. getClusterID may return "".
func (store *Store) ExchangeClocks(peers *transport.Transport, getClusterID func() string) {
	peers.WatchPeers(func(name string, state transport.PeerState) {
		if state != transport.Connected {
			return
		}
		peers.Send(name, transport.KindShardClocks, append([]byte(getClusterID()), store.EncodeClocks()...))
	})
	peers.HandleMessage(transport.KindShardClocks, func(_ string, payload []byte) {
		if payload, isSameCluster := bytes.CutPrefix(payload, []byte(getClusterID())); isSameCluster {
			for index, report := range store.decodeClocks(payload) {
				store.shards[index].recordClockReport(report)
			}
		}
	})
}

func (shard *Shard) buildClockReport() clockReport {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return clockReport{shard.clockTerm, shard.getShardClock(), time.Since(shard.clockTime)}
}

// recordClockReport keeps the earliest origin of the latest term.
func (shard *Shard) recordClockReport(report clockReport) {
	received := report.convertToLocalTime()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	known := shard.peerClock
	isBetter := report.Clock-known.clock > maxPeerClockLag.Microseconds() ||
		known.clock-report.Clock <= maxPeerClockLag.Microseconds() && received.origin.Before(known.origin)
	if report.Term > known.term || report.Term == known.term && isBetter {
		shard.peerClock = received
	}
}

// isClockCurrent is false if a later leader has continued the clock. That leader may have omitted an outage, and
// adding it now would expire its results early. The caller holds mutex.
func (shard *Shard) isClockCurrent(known peerClock) bool {
	// A checkpoint has the term of its last entry, also if that term's leader has written no clock.
	isSameEntry := shard.clockTerm == 0 && known.clock == shard.getShardClock()
	return known.term != 0 && (known.term == cmp.Or(shard.clockTerm, shard.written.term) || isSameEntry) &&
		shard.getShardClock()-known.clock <= maxPeerClockLag.Microseconds()
}
