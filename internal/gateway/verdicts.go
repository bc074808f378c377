package gateway

import (
	"context"
	"encoding/json"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/engine"
)

const (
	verdictInterval = 50 * time.Millisecond
	// probingShard's leader runs the initial continuation probes for the whole cluster.
	probingShard = 0
)

type verdictMessage struct {
	Model string `json:"model"`
	engine.Verdict
}

// startVerdictExchange makes one probe serve all replicas, so that a restart sends none to full servers.
func (replica *replica) startVerdictExchange() {
	replica.transport.HandleMessage(kindVerdictRequest, replica.sendVerdict)
	replica.transport.HandleMessage(kindVerdict, replica.adoptVerdict)
	replica.startWorker(func(ctx context.Context) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		timing.RunNowAndPeriodically(ctx, verdictInterval, func() {
			if replica.requestVerdicts(); !replica.pools.isProbing() {
				stop()
			}
		})
	})
}

func (replica *replica) requestVerdicts() {
	leaderName, _ := replica.node.GetLeader(probingShard)
	for model, pool := range replica.pools.byModel {
		if !pool.upstream.IsProbing() {
			continue
		}
		if leaderName == replica.addresses.Name {
			pool.upstream.StartProbe()
		}
		for _, member := range replica.node.GetMembers() {
			replica.transport.Send(member.Name, kindVerdictRequest, []byte(model))
		}
	}
}

func (replica *replica) sendVerdict(peer string, model []byte) {
	// For an unknown model the answer makes the peer probe.
	message, hasVerdict := verdictMessage{Model: string(model), Verdict: engine.Verdict{Age: engine.MaxVerdictAge}}, true
	if pool := replica.pools.byModel[message.Model]; pool != nil {
		message.Verdict, hasVerdict = pool.upstream.GetVerdict()
	}
	if payload, err := json.Marshal(message); err == nil && hasVerdict {
		replica.transport.Send(peer, kindVerdict, payload)
	}
}

func (replica *replica) adoptVerdict(peer string, payload []byte) {
	var message verdictMessage
	if err := json.Unmarshal(payload, &message); err != nil {
		replica.options.Logger.Warn("invalid continuation verdict", "peer", peer, "error", err)
	} else if pool := replica.pools.byModel[message.Model]; pool != nil {
		pool.upstream.AdoptVerdict(message.Verdict, peer)
	}
}
