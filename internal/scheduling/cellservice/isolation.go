package cellservice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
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
}

// IsIsolated reports whether this replica is cut off from most cells, from most of a pool's servers that a peer can
// reach, or from the changes of the catalog. Servers that are down isolate no replica.
func (service *Service) IsIsolated() bool {
	return service.isCutOffFromCells() || service.isolation.isCutOffFromPool.Load() || service.catalogLag.isLasting()
}

// IsMostlyIsolated is IsIsolated, except for an outdated catalog or the loss of pools with under half of the servers.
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
	for _, layout := range service.getPools() {
		silentCount, cellCount := 0, layout.countCatalogCells()
		for index := range cellCount {
			if service.isHostSilent(cellKey{model: layout.model, index: index}) {
				silentCount++
			}
		}
		if 2*silentCount > cellCount && !layout.isRemoved {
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
	wasCutOff := service.isolation.isCutOffFromPool.Load()
	for _, layout := range service.getPools() {
		if layout.isRemoved {
			continue
		}
		serverCount += layout.serverCount
		samples.Go(func() {
			if service.isCutOffFrom(drawServerSample(layout), wasCutOff) {
				cutOffCount.Add(int64(layout.serverCount))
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
func (service *Service) isCutOffFrom(targets []*ServerSample_Target, wasCutOff bool) bool {
	findFailing := func(timeout time.Duration, targets []*ServerSample_Target) []*ServerSample_Target {
		return findFailingServers(service.ctx, timeout, targets, service.isReachedOrReceived)
	}
	if !wasCutOff && len(findFailing(cell.TickInterval, targets[:min(1, len(targets))])) == 0 {
		return false
	}
	failing := findFailing(silenceTimeout, targets)
	reachedCount := len(targets) - len(failing)
	isCutOff := len(failing) > reachedCount && service.isReachedByPeer(failing, reachedCount)
	if isCutOff && !wasCutOff {
		// The servers may have started between the local check and the peer's.
		isCutOff = 2*len(findFailing(cell.TickInterval, failing)) > len(failing)
	}
	return isCutOff
}

// isReachedOrReceived does not hold a late answer against a server whose replies keep arriving. Otherwise the busiest
// replica would pass its shards to an idle one, which would then become the busiest.
func (service *Service) isReachedOrReceived(ctx context.Context, model, serverURL string) bool {
	return service.options.IsReachable(ctx, model, serverURL) || ctx.Err() != nil && service.options.IsReceivingFrom(serverURL)
}

// drawServerSample returns up to sampleSize distinct servers of a pool, drawn uniformly. It includes those that are
// out of service, because this replica may have taken them out.
func drawServerSample(layout *poolLayout) (targets []*ServerSample_Target) {
	for len(targets) < min(sampleSize, layout.serverCount) {
		index, cells := rand.IntN(layout.serverCount), layout.cells
		for ; index >= len(cells[0].servers); cells = cells[1:] {
			index -= len(cells[0].servers)
		}
		url := cells[0].servers[index].URL
		if !slices.ContainsFunc(targets, func(target *ServerSample_Target) bool { return target.Url == url }) {
			targets = append(targets, &ServerSample_Target{Model: layout.model, Url: url})
		}
	}
	return targets
}

// findFailingServers checks targets concurrently.
func findFailingServers(
	ctx context.Context, timeout time.Duration, targets []*ServerSample_Target,
	isReachable func(ctx context.Context, model, serverURL string) bool,
) []*ServerSample_Target {
	ctx, cancel := timing.WithScheduledTimeout(ctx, timeout)
	defer cancel()
	failing := slices.Clone(targets)
	var checks sync.WaitGroup
	for index, target := range targets {
		checks.Go(func() {
			if isReachable(ctx, target.Model, target.Url) {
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
	payload, err := (&ServerSample{Targets: targets}).MarshalVT()
	if err != nil {
		return 0
	}
	peer := peers[peerIndex%uint32(len(peers))].Name
	ctx, cancel := context.WithTimeout(service.ctx, 2*silenceTimeout)
	defer cancel()
	var failing ServerSample
	payload, err = service.options.Transport.Call(ctx, peer, transport.KindServerSample, payload)
	if err != nil || failing.UnmarshalVT(payload) != nil {
		return 0
	}
	return len(targets) - len(failing.Targets)
}

// handleServerSample reports a target that the local catalog lacks as failing, without contacting it.
func (service *Service) handleServerSample(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var sample ServerSample
	if err := sample.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode server sample: %w", err)
	}
	var listed, failing []*ServerSample_Target
	for _, target := range sample.Targets {
		if service.FindPool(target.Model).FindServer(target.Url) != nil {
			listed = append(listed, target)
		} else {
			failing = append(failing, target)
		}
	}
	failing = append(failing, findFailingServers(ctx, silenceTimeout, listed, service.options.IsReachable)...)
	return (&ServerSample{Targets: failing}).MarshalVT()
}
