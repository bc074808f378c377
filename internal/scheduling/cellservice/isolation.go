package cellservice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
)

// sampleSize makes most of a sample fail less than once in 100 times while a quarter of the servers is unreachable.
const sampleSize = 16

// isolationState holds the evidence that this replica, unlike its peers, is cut off.
type isolationState struct {
	silentHostTickCount atomic.Int64
	isCutOffFromPool    atomic.Bool
	isCutOffFromServers atomic.Bool
	// peerIndexes maps a model to the index of the peer that is asked about its servers.
	peerIndexes    sync.Map
	sampleRequests chan struct{}
	unlisted       unlistedServerState
}

// IsIsolated reports whether this replica is cut off from most cells, or from most
// of a pool's servers that a peer can reach. Servers that are down isolate no replica.
// The granted servers that only a cell's host lists are judged separately.
func (service *Service) IsIsolated() bool {
	return service.isCutOffFromCells() || service.isolation.isCutOffFromPool.Load() ||
		service.isolation.unlisted.isCutOff.Load()
}

// IsMostlyIsolated is IsIsolated, except after the loss of only pools with under half of the servers,
// or of only unlisted servers.
func (service *Service) IsMostlyIsolated() bool {
	return service.isCutOffFromCells() || service.IsCutOffFromServers()
}

func (service *Service) isCutOffFromCells() bool {
	// Half of a failover outlasts the election that replaces a host that is silent for every replica.
	silence := time.Duration(service.isolation.silentHostTickCount.Load()) * cell.TickInterval
	return silence >= (failoverTimeout / 2).Truncate(cell.TickInterval)
}

// IsCutOffFromServers reports whether this replica is cut off from pools that have at least half of the servers.
func (service *Service) IsCutOffFromServers() bool {
	return service.isolation.isCutOffFromServers.Load()
}

// checkCellReachability counts the consecutive ticks in which most hosts of some pool's cells are Silent.
func (service *Service) checkCellReachability() {
	for model, layout := range service.getPools() {
		silentCount := 0
		for index := range layout.cellCount {
			if service.isHostSilent(cellKey{model, index}) {
				silentCount++
			}
		}
		if 2*silentCount > layout.cellCount && !layout.isRemoved {
			service.isolation.silentHostTickCount.Add(1)
			return
		}
	}
	service.isolation.silentHostTickCount.Store(0)
}

// isHostSilent reports whether a cell's host is not connected, or is unknown while any peer is not: a replica never
// learns of a term that such a peer begins, so the last known host may be a connected predecessor.
func (service *Service) isHostSilent(key cellKey) bool {
	if host := service.getCellLeader(key).replica; host != "" && host != service.options.Name && !service.isPeerConnected(host) {
		return true
	}
	// Only a session shows that a majority is running. Without one, the cell may have no host at all.
	if leader, _ := service.options.GetLeader(key.getShard(service.options.ShardCount)); leader != "" || len(service.listSessions()) == 0 {
		return false
	}
	return slices.ContainsFunc(service.options.Transport.GetStatus(), func(peer transport.PeerStatus) bool {
		return peer.State != transport.Connected
	})
}

// runSampler keeps the checks, which block, out of the tick.
func (service *Service) runSampler() {
	for {
		select {
		case <-service.isolation.sampleRequests:
			service.sampleServers()
		case <-service.ctx.Done():
			return
		}
	}
}

// sampleServers judges each pool by itself, because every leader runs the requests of every pool.
func (service *Service) sampleServers() {
	var serverCount int
	var cutOffCount atomic.Int64
	var samples sync.WaitGroup
	samples.Go(service.sampleUnlistedServers)
	wasCutOff := service.isolation.isCutOffFromPool.Load()
	for _, layout := range service.getPools() {
		if layout.isRemoved {
			continue
		}
		serverCount += len(layout.Servers)
		samples.Go(func() {
			if service.isCutOffFrom(drawServerSample(layout), wasCutOff, service.isReachedByPeer) {
				cutOffCount.Add(int64(len(layout.Servers)))
			}
		})
	}
	samples.Wait()
	service.isolation.isCutOffFromServers.Store(2*cutOffCount.Load() >= int64(max(1, serverCount)))
	if isCutOff := cutOffCount.Load() > 0; service.isolation.isCutOffFromPool.Swap(isCutOff) != isCutOff {
		service.options.Logger.Warn("reachability of generation servers changed", "isolated", isCutOff)
	}
}

// isCutOffFrom checks one of targets, after a failure or a late answer all, and asks a peer if most of them fail.
func (service *Service) isCutOffFrom(
	targets []*ServerSample_Target, wasCutOff bool, isReachedByPeer func([]*ServerSample_Target, int) bool,
) bool {
	if !wasCutOff && len(service.findFailingServers(service.ctx, cell.TickInterval, targets[:min(1, len(targets))])) == 0 {
		return false
	}
	failing := service.findFailingServers(service.ctx, silenceTimeout, targets)
	reachedCount := len(targets) - len(failing)
	isCutOff := len(failing) > reachedCount && isReachedByPeer(failing, reachedCount)
	if isCutOff && !wasCutOff {
		// The servers may have started between the local check and the peer's.
		isCutOff = 2*len(service.findFailingServers(service.ctx, cell.TickInterval, failing)) > len(failing)
	}
	return isCutOff
}

// drawServerSample returns up to sampleSize distinct servers of a pool, drawn uniformly.
func drawServerSample(layout *poolLayout) (targets []*ServerSample_Target) {
	for _, index := range rand.Perm(len(layout.Servers))[:min(sampleSize, len(layout.Servers))] {
		targets = append(targets, &ServerSample_Target{Model: layout.Model, Url: layout.Servers[index].URL})
	}
	return targets
}

// findFailingServers checks targets concurrently.
func (service *Service) findFailingServers(
	ctx context.Context, timeout time.Duration, targets []*ServerSample_Target,
) []*ServerSample_Target {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	failing := slices.Clone(targets)
	var checks sync.WaitGroup
	for index, target := range targets {
		checks.Go(func() {
			if service.options.IsReachable(ctx, target.Model, target.Url) {
				failing[index] = nil
			}
		})
	}
	checks.Wait()
	return slices.DeleteFunc(failing, func(target *ServerSample_Target) bool { return target == nil })
}

// isReachedByPeer reports whether a peer reaches more than reachedCount of targets. Other peers may have this replica's
// fault, so it asks the same one for as long as that holds, and otherwise the next.
func (service *Service) isReachedByPeer(targets []*ServerSample_Target, reachedCount int) bool {
	peerIndex, _ := service.isolation.peerIndexes.LoadOrStore(targets[0].Model, rand.Uint32())
	if service.countServersReachedByPeer(targets, peerIndex.(uint32)) > reachedCount {
		return true
	}
	service.isolation.peerIndexes.Store(targets[0].Model, peerIndex.(uint32)+1)
	return false
}

// countServersReachedByPeer asks a connected peer to check targets. It returns 0 without an answer.
func (service *Service) countServersReachedByPeer(targets []*ServerSample_Target, peerIndex uint32) int {
	peers := slices.DeleteFunc(service.options.Transport.GetStatus(), func(peer transport.PeerStatus) bool {
		return peer.State != transport.Connected
	})
	if len(peers) == 0 {
		return 0
	}
	reachedCount, _ := service.requestServerSample(peers[peerIndex%uint32(len(peers))].Name, targets)
	return reachedCount
}

// requestServerSample asks peer to check targets. It returns zero values without an answer.
func (service *Service) requestServerSample(
	peer string, targets []*ServerSample_Target,
) (reachedCount int, isPeerIsolated bool) {
	payload, err := (&ServerSample{Targets: targets}).MarshalVT()
	if err != nil || !service.isPeerConnected(peer) {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(service.ctx, 2*silenceTimeout)
	defer cancel()
	var failing ServerSample
	payload, err = service.options.Transport.Call(ctx, peer, kindServerSample, payload)
	if err != nil || failing.UnmarshalVT(payload) != nil {
		return 0, false
	}
	return len(targets) - len(failing.Targets), failing.IsIsolated
}

// handleServerSample reports a target outside the local topology as failing, without contacting it.
func (service *Service) handleServerSample(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var sample ServerSample
	if err := sample.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode server sample: %w", err)
	}
	var listed, failing []*ServerSample_Target
	for _, target := range sample.Targets {
		if service.isServerListed(target.Model, target.Url) {
			listed = append(listed, target)
		} else {
			failing = append(failing, target)
		}
	}
	failing = append(failing, service.findFailingServers(ctx, silenceTimeout, listed)...)
	return (&ServerSample{Targets: failing, IsIsolated: service.IsIsolated()}).MarshalVT()
}
