package cell

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lengthwise/internal/request"
)

const testTokenInterval = 30 * time.Millisecond

type engineFault int

const (
	faultNone engineFault = iota
	faultDead
	// faultHung and faultCrawling leave the health check passing.
	faultHung
	faultCrawling
)

// testEngine is a generation server that answers 429 when it is full.
type testEngine struct {
	fault                     engineFault
	activeCount, attemptCount int
	// died is closed and replaced when the process dies, which resets its connections at once.
	died chan struct{}
}

func (cluster *testCluster) getEngineLocked(url string) *testEngine {
	if cluster.engines[url] == nil {
		cluster.engines[url] = &testEngine{died: make(chan struct{})}
	}
	return cluster.engines[url]
}

// setFault applies fault to the first serverCount servers and resets their attempt counts.
func (cluster *testCluster) setFault(serverCount int, fault engineFault) {
	cluster.runLocked(func() {
		for index := range serverCount {
			engine := cluster.getEngineLocked(formatServerURL(index))
			engine.fault, engine.attemptCount = fault, 0
			if fault == faultDead {
				close(engine.died)
				engine.died = make(chan struct{})
			}
		}
	})
}

// countAttempts sums the attempts on the first serverCount servers.
func (cluster *testCluster) countAttempts(serverCount int) (total int) {
	cluster.runLocked(func() {
		for index := range serverCount {
			total += cluster.getEngineLocked(formatServerURL(index)).attemptCount
		}
	})
	return total
}

func (cluster *testCluster) checkHealth(ctx context.Context, replica, url string) (err error) {
	isCutOff := false
	cluster.runLocked(func() {
		if isCutOff = cluster.cutOffReplica == replica; cluster.getEngineLocked(url).fault == faultDead {
			err = syscall.ECONNREFUSED
		}
	})
	if isCutOff {
		<-ctx.Done()
		return ctx.Err()
	}
	return err
}

// testRequest implements Runner.
type testRequest struct {
	length                int64
	affinityKey           uint64
	isPinned, isPoisonous bool

	tokenCount         atomic.Int64
	isPreemptRequested atomic.Bool

	leader                            *testLeader
	submitTime                        time.Time
	startDelay                        time.Duration
	err                               error
	isAccepted, isStarted, isFinished bool
	openServer, lastServer            string
	failureCount, preemptionCount     int
}

func (live *testRequest) Preempt()           { live.isPreemptRequested.Store(true) }
func (live *testRequest) GetTokenCount() int { return int(live.tokenCount.Load()) }
func (live *testRequest) isRejected() bool   { return live.err != nil }

func (live *testRequest) buildJob() Job {
	return Job{
		Spec:        &request.Spec{Model: testModel, MaxTokenCount: uint32(live.length), AffinityKey: live.affinityKey},
		Continuable: !live.isPinned, TokenCount: live.GetTokenCount(), Started: live.isStarted, Age: time.Since(live.submitTime),
		PreviousServer: live.lastServer, PreviousAttemptOpen: live.openServer != "",
	}
}

// testLeader drives a Session as the executor does.
type testLeader struct {
	cluster      *testCluster
	replicaIndex int
	session      *Session
	ctx          context.Context
	cancel       context.CancelFunc
	workers      sync.WaitGroup
}

func (leader *testLeader) stopRequests() {
	leader.cluster.runLocked(leader.cancel)
	leader.workers.Wait()
}

func (cluster *testCluster) submitRequest(shard int, live *testRequest) *testRequest {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	leader := cluster.leaders[shard%cluster.shardCount]
	if leader.ctx.Err() != nil {
		return live
	}
	live.leader, live.submitTime = leader, time.Now()
	cluster.requests = append(cluster.requests, live)
	job := live.buildJob()
	leader.workers.Go(func() {
		ticket, err := leader.session.Reserve(leader.ctx, job, live)
		cluster.runLocked(func() { live.isAccepted, live.err = err == nil, err })
		if err == nil {
			leader.runRequest(live, ticket)
		}
	})
	return live
}

// submitRequests submits count requests at the given interval to the shards in turn.
func (cluster *testCluster) submitRequests(count int, interval time.Duration, length int64) {
	for index := range count {
		cluster.submitRequest(index, &testRequest{length: length})
		time.Sleep(interval)
	}
}

func (leader *testLeader) runRequest(live *testRequest, ticket *Ticket) {
	for {
		var reason request.StopReason
		select {
		case <-leader.ctx.Done():
			return
		case grant := <-ticket.Grants():
			reason = leader.runAttempt(live, grant.Server)
		}
		if leader.ctx.Err() != nil {
			return
		}
		if leader.recordStop(live, reason) {
			ticket.Release(reason)
			return
		}
		ticket.Requeue(reason)
		live.isPreemptRequested.Store(false)
	}
}

// recordStop reports whether the request has ended.
func (leader *testLeader) recordStop(live *testRequest, reason request.StopReason) bool {
	leader.cluster.mutex.Lock()
	defer leader.cluster.mutex.Unlock()
	switch reason {
	case request.StopReason_SERVER_FAILED:
		live.failureCount++
	case request.StopReason_PREEMPTED:
		live.preemptionCount++
	}
	live.openServer = ""
	live.isFinished = reason == request.StopReason_FINISHED || live.isPoisonous && live.failureCount == 4
	return live.isFinished
}

func (leader *testLeader) runAttempt(live *testRequest, url string) request.StopReason {
	cluster := leader.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	engine := cluster.getEngineLocked(url)
	if engine.attemptCount++; engine.activeCount >= cluster.slotCount {
		cluster.overflowCount++
		return request.StopReason_SERVER_BUSY
	}
	if live.openServer, live.lastServer = url, url; !live.isStarted {
		live.isStarted, live.startDelay = true, time.Since(live.submitTime)
	}
	engine.activeCount++
	defer func() { engine.activeCount-- }()
	const stepTokenCount = 4
	for leader.ctx.Err() == nil && !live.isPreemptRequested.Load() {
		switch {
		case live.leader != leader: // A deposed leader keeps its connection until it is stopped.
			leader.sleepUnlocked(engine.died, time.Hour)
		case engine.fault == faultDead || live.isPoisonous:
			return request.StopReason_SERVER_FAILED
		case engine.fault == faultHung || cluster.cutOffReplica == formatReplicaName(leader.replicaIndex):
			leader.sleepUnlocked(engine.died, 2*time.Second)
			return request.StopReason_SERVER_FAILED
		case live.tokenCount.Load() >= live.length:
			return request.StopReason_FINISHED
		case engine.fault == faultCrawling:
			leader.sleepUnlocked(engine.died, 10*testTokenInterval)
			live.tokenCount.Add(1)
		default:
			leader.sleepUnlocked(engine.died, stepTokenCount*testTokenInterval)
			live.tokenCount.Add(stepTokenCount)
		}
	}
	return request.StopReason_PREEMPTED
}

func (leader *testLeader) sleepUnlocked(interrupt <-chan struct{}, duration time.Duration) {
	leader.cluster.mutex.Unlock()
	defer leader.cluster.mutex.Lock()
	select {
	case <-time.After(duration):
	case <-interrupt:
	case <-leader.ctx.Done():
	}
}

func (cluster *testCluster) countRequests(matches func(*testRequest) bool) (count int) {
	cluster.runLocked(func() {
		for _, live := range cluster.requests {
			if matches(live) {
				count++
			}
		}
	})
	return count
}

// findMaxima returns the longest start delay and the highest failure count of any request.
func (cluster *testCluster) findMaxima() (startDelay time.Duration, failureCount int) {
	cluster.runLocked(func() {
		for _, live := range cluster.requests {
			startDelay, failureCount = max(startDelay, live.startDelay), max(failureCount, live.failureCount)
		}
	})
	return startDelay, failureCount
}

// expectAllStarted checks that no request was rejected and that each started within maxDelay.
func (cluster *testCluster) expectAllStarted(maxDelay time.Duration) {
	cluster.t.Helper()
	startDelay, _ := cluster.findMaxima()
	expectRange(cluster.t, "longest start delay", 0, maxDelay, startDelay)
	expectEqual(cluster.t, "requests that did not start", 0, cluster.countRequests(func(live *testRequest) bool { return !live.isStarted }))
}
