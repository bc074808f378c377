package cellservice

import (
	"context"
	"runtime"
	"slices"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
)

// maxPingAttemptCount bounds the descriptors of one ping. Its attempts stay open for cell.CheckTimeout.
const maxPingAttemptCount = 3

// startPing counts the intervals that it has executed, so that a pause of this process is no evidence against a host.
func (host *host) startPing(serverURL string) {
	service := host.service
	service.goroutines.Go(func() {
		ctx, cancel := context.WithCancel(host.ctx)
		defer cancel()
		startTime, answered := time.Now(), make(chan struct{}, 1)
		result := cell.PingResult{Server: serverURL}
		for attemptCount := 0; !result.IsFinal && ctx.Err() == nil; attemptCount++ {
			if attemptCount < maxPingAttemptCount {
				service.goroutines.Go(func() {
					if service.options.PingHost(ctx, serverURL) {
						wakeup.Send(answered)
					}
				})
			}
			select {
			case <-answered:
				result.Duration, result.IsAnswered = min(time.Since(startTime), result.Duration+cell.PingInterval), true
			case <-time.After(cell.PingInterval):
				runtime.Gosched() // A timer overtakes the run queue, where an answer may wait.
				result.Duration += cell.PingInterval
			case <-ctx.Done():
			}
			result.IsFinal = result.IsAnswered || result.Duration >= cell.CheckTimeout
			host.deliverInput(result)
		}
	})
}

// deliverInput waits for room in the inbox, because the cell would not repeat the request that input answers.
func (host *host) deliverInput(input cell.Input) {
	select {
	case host.inbox <- func() { host.addInput(input) }:
	case <-host.ctx.Done():
	}
}

// handleSilentPeer stops granting slots to the sessions of replica, and tests whether servers have failed with it.
func (host *host) handleSilentPeer(replica string) {
	for _, link := range host.links {
		if link.replica == replica {
			host.suspendLink(link)
		}
	}
	host.addInput(cell.PingAll{})
}

func (service *Service) hasSilentPeer() bool {
	return slices.ContainsFunc(service.options.Transport.GetStatus(), func(peer transport.PeerStatus) bool {
		return peer.State == transport.Silent
	})
}
