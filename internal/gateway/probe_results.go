package gateway

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine"
)

const (
	probeResultInterval  = 50 * time.Millisecond
	probeRefreshInterval = time.Second
	// probingShard's leader runs the initial continuation probes for the whole cluster.
	probingShard = 0
)

// probeResultMessage has the result of a pool's initial probe or, with Server, the profile of one server.
type probeResultMessage struct {
	Model  string `json:"model"`
	Server string `json:"server,omitempty"`
	// Options is the sender's engine.Pool.DescribeProbeOptions, or empty from an earlier release.
	Options string `json:"options,omitempty"`
	// NegativeResults is set only in the answer to a request.
	NegativeResults map[string]engine.NegativeResult `json:"negative_results,omitempty"`
	engine.ProbeResult
}

// startProbeResultExchange makes one probe serve all replicas, so that a restart sends none to full servers.
func (replica *replica) startProbeResultExchange() {
	replica.transport.HandleMessage(kindProbeResultRequest, replica.sendProbeResult)
	replica.transport.HandleMessage(kindProbeResult, replica.receiveProbeResult)
	for _, pool := range replica.pools.listPools() {
		replica.startProbeResultRequests(pool)
	}
}

// startProbeResultRequests asks the peers until the pool has a result, and less often the longer it has no live server.
func (replica *replica) startProbeResultRequests(pool *pool) {
	replica.startWorker(func(ctx context.Context) {
		for start := time.Now(); pool.enginePool.IsProbing(); {
			leaderName, _ := replica.node.GetLeader(probingShard)
			if leaderName == replica.addresses.Name && replica.node.IsCurrent(probingShard) {
				replica.updateTopology(replica.loadSettings) // That shard's log names the drained servers.
				pool.enginePool.StartProbe()
			}
			for _, member := range replica.node.GetMembers() {
				replica.transport.Send(member.Name, kindProbeResultRequest, []byte(pool.model))
			}
			if !timing.Sleep(ctx, min(probeResultInterval+time.Since(start)/20, time.Second)) {
				return
			}
		}
		timing.RunPeriodically(ctx, probeRefreshInterval, func() { replica.requestNewerProbeResult(pool) })
	})
}

// requestNewerProbeResult asks one peer, in case this replica has missed the broadcast of a repeated probe.
func (replica *replica) requestNewerProbeResult(pool *pool) {
	if !pool.isServing.Load() || !pool.enginePool.HasFailedProbe() {
		return
	}
	members := replica.node.GetMembers()
	for _, index := range rand.Perm(len(members)) {
		peer := members[index].Name
		if peer != replica.addresses.Name && replica.transport.Send(peer, kindProbeResultRequest, []byte(pool.model)) {
			return
		}
	}
}

func (replica *replica) sendProbeResult(peer string, model []byte) {
	// For an unknown model the answer makes the peer probe.
	message, hasResult := probeResultMessage{Model: string(model), ProbeResult: engine.ProbeResult{Age: engine.MaxProbeResultAge}}, true
	if pool := replica.pools.findPool(message.Model); pool != nil {
		message.ProbeResult, hasResult = pool.enginePool.GetProbeResult()
		message.Options, message.NegativeResults = pool.enginePool.DescribeProbeOptions(), pool.enginePool.ListNegativeResults()
	}
	if payload, err := json.Marshal(message); err == nil && hasResult {
		replica.transport.Send(peer, kindProbeResult, payload)
	}
}

// shareServerProfile may lose messages: a replica without the profile probes the server itself.
func (replica *replica) shareServerProfile(model, server string, profile engine.Profile) {
	replica.broadcastProbeResult(probeResultMessage{Model: model, Server: server, ProbeResult: engine.ProbeResult{Profile: profile}})
}

func (replica *replica) broadcastProbeResult(message probeResultMessage) {
	if pool := replica.pools.findPool(message.Model); pool != nil {
		message.Options = pool.enginePool.DescribeProbeOptions()
	}
	payload, err := json.Marshal(message)
	if err != nil {
		return
	}
	for _, member := range replica.node.GetMembers() {
		if member.Name != replica.addresses.Name {
			replica.transport.Send(member.Name, kindProbeResult, payload)
		}
	}
}

func (replica *replica) receiveProbeResult(peer string, payload []byte) {
	var message probeResultMessage
	err := json.Unmarshal(payload, &message)
	pool := replica.pools.findPool(message.Model)
	hasOtherOptions := pool != nil && message.Options != "" && message.Options != pool.enginePool.DescribeProbeOptions()
	switch {
	case err != nil:
		replica.options.Logger.Warn("invalid continuation probe result", "peer", peer, "error", err)
	case pool == nil:
	case hasOtherOptions && message.ConfirmsReasoning() && !pool.enginePool.IsProbing():
		// This replica may be unable to send that encoding. A starting one takes any result: its probe may find no free slot.
	case message.Server != "":
		pool.enginePool.SetServerProfile(message.Server, message.Profile)
	default:
		if !hasOtherOptions { // They would defer the repeated probe, which may pass with this replica's options.
			pool.enginePool.AdoptNegativeResults(message.NegativeResults)
		}
		pool.enginePool.SetProbeResult(message.ProbeResult, peer)
	}
}
