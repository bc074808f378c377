package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"lengthwise/internal/tools/checker"
)

// targetRule selects the replica of a fault at the time of its injection.
type targetRule string

const (
	anyTarget             targetRule = "any"
	shardLeader           targetRule = "shard leader"
	cellHost              targetRule = "cell host"
	preemptingShardLeader targetRule = "shard leader during a preemption"
	preemptingCellHost    targetRule = "cell host during a preemption"

	preemptionTimeout = 2 * time.Second
	// maxToleratedLinkDelay is the one-way delay between all replicas up to which a failover counts toward max_wait.
	// Beyond it, a shard has no working majority for several seconds, and that time counts as an outage.
	maxToleratedLinkDelay = 110 * time.Millisecond
)

// runRound returns once its faults are repaired and every replica is ready. Its clients may still run.
func (c *cluster) runRound(current round) {
	startTime := time.Now()
	c.mayAwaitDeadMember = current.mayAwaitDeadMember(c.ReplicaCount)
	c.logger.Info("ROUND", "outage", current.isOutage, "permanent", current.isPermanent)
	c.startLoad(current.seed, roundDuration)
	c.startContendingClients(current.seed)
	c.startAPIStreams(current.seed)
	if current.linkDelay > 0 {
		c.firstFaultTime.CompareAndSwap(nil, &startTime)
		c.delayAllPeerLinks(current.linkDelay)
		defer c.delayAllPeerLinks(0)
	}
	if current.damagesResults {
		c.damageResultsEverywhere()
	}
	if current.isOutage {
		defer c.startDamageOperator()()
	}
	var injectors, pollers sync.WaitGroup
	tracker := c.newOutageTracker()
	defer tracker.recordOutages()
	if current.linkDelay > maxToleratedLinkDelay {
		stopWatching := tracker.watchSlowLinks()
		defer stopWatching()
	}
	ctx, stopPolling := context.WithCancel(c.ctx)
	defer pollers.Wait()
	defer stopPolling()
	for _, planned := range current.faults {
		injectors.Go(func() {
			period, hasRecovered := c.runFault(planned, current, tracker)
			pollers.Go(func() { period.pollRecovery(ctx, hasRecovered) })
		})
	}
	for _, event := range current.partitionEvents {
		injectors.Go(func() { c.runPartitionEvent(event, newRandom(current.seed)) })
	}
	if len(c.frontends) > 0 {
		injectors.Go(func() { c.runFrontendFault(current.seed) })
	}
	injectors.Wait()
	time.Sleep(time.Until(startTime.Add(roundDuration)))
	c.requireNoError(waitUntilSuccess(c.checkRecovered))
	if c.mayLoseGenerations(current) {
		c.lossPeriods = append(c.lossPeriods, checker.Interval{Start: startTime, End: time.Now()})
	}
	for _, r := range c.replicas {
		r.isTargeted.Store(false)
	}
	for _, s := range c.servers {
		s.isTargeted.Store(false)
	}
}

// runFault returns after the repair, with the test for the target's recovery.
func (c *cluster) runFault(
	planned fault, current round, tracker *outageTracker,
) (period *faultPeriod, hasRecovered func() bool) {
	time.Sleep(planned.start)
	c.firstFaultTime.CompareAndSwap(nil, new(time.Now()))
	var repair repairFunc
	var delayedServers []*server
	random, logger := newRandom(planned.seed), c.logger.With("kind", planned.kind.name)
	if planned.kind.injectIntoServer != nil {
		target := c.claimServer(random)
		period, hasRecovered = tracker.recordFault(planned.kind, target.name), target.hasRecovered
		delayedServers = planned.kind.listDelayedServers([]*server{target})
		logger, repair = logger.With("target", target.name), planned.kind.injectIntoServer(target, random)
	} else {
		candidates := c.listReplicas(current.targetPartition)
		target := claimReplicaAmong(candidates, c.findTargetAmong(candidates, planned.target, random), random)
		if current.isRolling {
			defer target.isTargeted.Store(false)
		}
		period, hasRecovered = tracker.recordFault(planned.kind, target.Name), target.hasRecovered
		delayedServers = planned.kind.listDelayedServers(c.servers)
		logger, repair = logger.With("target", target.Name), planned.kind.injectIntoReplica(target, random)
	}
	c.faultCount.Add(1)
	logger.Info("INJECTED")
	defer c.deliveryDelays.recordFault(delayedServers, time.Now())
	if current.isPermanent {
		c.clients.Wait()
	} else {
		time.Sleep(planned.duration)
	}
	logger.Info("REPAIRING")
	repair()
	return period, hasRecovered
}

func (c *cluster) claimServer(random *rand.Rand) *server {
	for {
		if candidate := drawElement(random, c.servers...); !candidate.isTargeted.Swap(true) {
			return candidate
		}
	}
}

// claimReplica returns preferred or, if that is nil or has another fault, waits for a random replica without one.
func (c *cluster) claimReplica(preferred *replica, random *rand.Rand) *replica {
	return claimReplicaAmong(c.replicas, preferred, random)
}

func claimReplicaAmong(candidates []*replica, preferred *replica, random *rand.Rand) *replica {
	order := random.Perm(len(candidates))
	if preferred != nil && !preferred.isTargeted.Swap(true) {
		return preferred
	}
	for ; ; time.Sleep(pollInterval) {
		for _, index := range order {
			if !candidates[index].isTargeted.Swap(true) {
				return candidates[index]
			}
		}
	}
}

// findTarget returns nil if no reachable replica matches rule.
func (c *cluster) findTarget(rule targetRule, random *rand.Rand) *replica {
	return c.findTargetAmong(c.replicas, rule, random)
}

func (c *cluster) findTargetAmong(candidates []*replica, rule targetRule, random *rand.Rand) *replica {
	if c.PartitionCount > 0 {
		candidates = c.listReplicas(drawElement(random, candidates...).Partition)
	}
	if rule == anyTarget {
		return nil
	}
	var leader, host *replica
	shard := random.IntN(c.ShardCount)
	for _, r := range candidates {
		status, err := r.fetchStatus()
		if err == nil && status.Shards[shard].Leader == r.Name {
			leader = r
		}
		if len(status.Cells) > 0 {
			host = r
		}
	}
	if host != nil && (rule == preemptingShardLeader || rule == preemptingCellHost) {
		host.waitForPreemption()
	}
	if rule == cellHost || rule == preemptingCellHost {
		return host
	}
	return leader
}

// waitForPreemption returns when a cell of the replica orders a preemption, or after preemptionTimeout.
func (r *replica) waitForPreemption() {
	countPreemptions := func() (preemptionCount uint64) {
		status, _ := r.fetchStatus() // An unreachable replica has no cells.
		for _, hosted := range status.Cells {
			preemptionCount += hosted.PreemptionCount
		}
		return preemptionCount
	}
	initialCount, deadline := countPreemptions(), time.Now().Add(preemptionTimeout)
	for countPreemptions() == initialCount && time.Now().Before(deadline) {
		time.Sleep(2 * time.Millisecond)
	}
}
