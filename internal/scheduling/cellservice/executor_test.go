package cellservice

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/scheduling/prefix"
)

const (
	testTokenInterval = 30 * time.Millisecond
	reserveTimeout    = 4 * time.Second
	// testIdleTimeout is the time in which a leader at ten times the peak fills a pool of 1,250 idle connections.
	testIdleTimeout = 3 * time.Second
)

type engineFault int

const (
	faultNone engineFault = iota
	faultDead
	// faultHung and faultSlow leave the health check passing.
	faultHung
	faultSlow
	// faultRejecting answers every request with an error, and passes its health check.
	faultRejecting
)

// testEngine is a generation server that answers 429 when it is full.
type testEngine struct {
	fault                     engineFault
	activeCount, attemptCount int
	// died is closed and replaced when the process dies, which resets its connections at once.
	died       chan struct{}
	cachedKeys map[uint64]bool
	// idleTimes holds, for each replica index, the times since which its connections have been idle, oldest first.
	idleTimes map[int][]time.Time
}

func (cluster *testCluster) getEngineLocked(url string) *testEngine {
	if cluster.engines[url] == nil {
		cluster.engines[url] = &testEngine{died: make(chan struct{}), cachedKeys: map[uint64]bool{}, idleTimes: map[int][]time.Time{}}
	}
	return cluster.engines[url]
}

// takeConnectionLocked takes the newest idle connection of a replica, or counts a dial. It returns the time since which that is idle.
func (cluster *testCluster) takeConnectionLocked(engine *testEngine, replicaIndex int) time.Time {
	idleTimes := engine.idleTimes[replicaIndex]
	if last := len(idleTimes) - 1; last >= 0 && time.Since(idleTimes[last]) < testIdleTimeout {
		engine.idleTimes[replicaIndex] = idleTimes[:last]
		return idleTimes[last]
	}
	cluster.dialCount++
	delete(engine.idleTimes, replicaIndex)
	return time.Now()
}

func (cluster *testCluster) warmConnection(replicaIndex int, url string) {
	cluster.runLocked(func() {
		engine := cluster.getEngineLocked(url)
		idleTime := cluster.takeConnectionLocked(engine, replicaIndex)
		engine.idleTimes[replicaIndex] = append(engine.idleTimes[replicaIndex], idleTime)
	})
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

func (cluster *testCluster) checkHealth(ctx context.Context, replica, url string) (status capacity.CheckStatus) {
	isCutOff := false
	cluster.runLocked(func() {
		isCutOff = cluster.cutOffReplica == replica && !slices.Contains(cluster.reachableServers, url)
		if cluster.getEngineLocked(url).fault == faultDead {
			status = capacity.CheckFailed
		}
	})
	if isCutOff {
		<-ctx.Done()
		return capacity.CheckUnreachable
	}
	return status
}

// testRequest implements Claimant.
type testRequest struct {
	length                int64
	choiceCount           uint32
	promptTokenCount      uint32
	affinityKey           uint64
	survival              []float32
	isPinned, isPoisonous bool

	tokenCount         atomic.Int64
	isPreemptRequested atomic.Bool
	// preemptions interrupts the generation, as the executor closes its connection. It is nil unless a test measures that.
	preemptions chan struct{}

	leader                            *testLeader
	submitTime                        time.Time
	startDelay                        time.Duration
	err                               error
	isAccepted, isStarted, isFinished bool
	openServer, lastServer            string
	runner                            *request.Runner
	binding                           fit.Binding
	failureCount, preemptionCount     int
	// interruptTime is the time at which a fault took the request's slot, and maxStall the longest wait after one.
	interruptTime time.Time
	maxStall      time.Duration
}

func (*testRequest) OnGrant() {}

func (live *testRequest) Evict() { live.Preempt() }

func (live *testRequest) Preempt() {
	live.isPreemptRequested.Store(true)
	wakeup.Send(live.preemptions)
}

func (live *testRequest) GetTokenCount() int { return int(live.tokenCount.Load()) }
func (live *testRequest) isRejected() bool   { return live.err != nil }

// hashPrefixes gives the requests with equal affinity keys the same prompt,
// and one without a key a prompt without a block.
func (live *testRequest) hashPrefixes() (hashes []uint64) {
	for index := 1; live.affinityKey != 0 && prefix.CountTokens(index) <= int(cmp.Or(live.promptTokenCount, 1000)); index++ {
		hashes = append(hashes, live.affinityKey<<8+uint64(index))
	}
	return hashes
}

func (live *testRequest) buildJob() Job {
	var lostAttempt *request.Attempt
	if live.openServer != "" {
		lostAttempt = &request.Attempt{Server: live.openServer, Runner: live.runner}
	}
	return Job{
		Spec: &request.Spec{
			Model: testModel, MaxTokenCount: uint32(live.length), PromptTokenCount: cmp.Or(live.promptTokenCount, 1000),
			AffinityKey: live.affinityKey, PrefixHashes: live.hashPrefixes(), ChoiceCount: live.choiceCount,
			Continuable: !live.isPinned, Survival: live.survival,
		},
		Binding: live.binding, TokenCount: live.GetTokenCount(), Started: live.isStarted, Age: time.Since(live.submitTime),
		PreviousServer: live.lastServer, LostAttempt: lostAttempt,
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
	leader.cluster.runLocked(func() {
		for _, live := range leader.cluster.requests {
			if live.leader == leader && live.openServer != "" && leader.ctx.Err() == nil {
				live.interruptTime = time.Now()
			}
		}
		leader.cancel()
	})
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
		ctx, cancel := context.WithTimeout(leader.ctx, reserveTimeout)
		defer cancel()
		reservation, err := leader.session.Reserve(ctx, job, live)
		cluster.runLocked(func() { live.isAccepted, live.err = err == nil, err })
		if err == nil {
			leader.runRequest(live, reservation)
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

func (leader *testLeader) runRequest(live *testRequest, reservation *SlotReservation) {
	for {
		var end cell.AttemptEnd
		select {
		case <-leader.ctx.Done():
			return
		case grant := <-reservation.Grants():
			end = leader.runAttempt(live, reservation, grant.Server)
			if live.GetTokenCount() > 0 && leader.ctx.Err() == nil {
				leader.cluster.runLocked(func() { live.binding = fit.Binding{IsBound: true, Profile: grant.Profile} })
				reservation.Bind(grant.Profile)
			}
		}
		if leader.ctx.Err() != nil {
			return
		}
		if leader.recordStop(live, end) {
			reservation.Release(end)
			return
		}
		live.isPreemptRequested.Store(false)
		reservation.EndAttempt(end)
	}
}

// recordStop reports whether the request has ended.
func (leader *testLeader) recordStop(live *testRequest, end cell.AttemptEnd) bool {
	leader.cluster.mutex.Lock()
	defer leader.cluster.mutex.Unlock()
	switch end {
	case cell.EndFailed:
		live.failureCount, live.interruptTime = live.failureCount+1, time.Now()
	case cell.EndDisconnected:
		live.preemptionCount++
	}
	live.openServer = ""
	live.isFinished = end == cell.EndCompleted || live.isPoisonous && live.failureCount == 4
	return live.isFinished
}

func (leader *testLeader) runAttempt(live *testRequest, reservation *SlotReservation, url string) cell.AttemptEnd {
	cluster := leader.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	engine := cluster.getEngineLocked(url)
	if engine.attemptCount++; engine.activeCount >= cluster.slotCount {
		cluster.overflowCount++
		return cell.EndBusy
	}
	live.runner = &request.Runner{Replica: formatReplicaName(leader.replicaIndex), Term: leader.session.key.term}
	if live.openServer, live.lastServer = url, url; !live.isStarted {
		live.isStarted, live.startDelay = true, time.Since(live.submitTime)
	}
	if !live.interruptTime.IsZero() {
		live.maxStall, live.interruptTime = max(live.maxStall, time.Since(live.interruptTime)), time.Time{}
	}
	engine.activeCount++
	defer func() { engine.activeCount-- }()
	cluster.takeConnectionLocked(engine, leader.replicaIndex)
	stepTokenCount := cmp.Or(cluster.chunkTokenCount, 4)
	if cluster.prefillTime > 0 && !engine.cachedKeys[live.affinityKey] {
		engine.cachedKeys[live.affinityKey] = cluster.hasPrefixCache && live.affinityKey != 0
		leader.sleepUnlocked(engine.died, cluster.prefillTime)
	}
	prefixTokenCount := live.GetTokenCount()
	for isReported := false; leader.ctx.Err() == nil && !live.isPreemptRequested.Load(); {
		switch {
		case !isReported && live.GetTokenCount() > prefixTokenCount:
			isReported = true
			cluster.mutex.Unlock()
			reservation.ReportProgress()
			cluster.mutex.Lock()
		case live.leader != leader: // A deposed leader keeps its connection until it is stopped.
			leader.sleepUnlocked(engine.died, time.Hour)
		case engine.fault == faultDead || engine.fault == faultRejecting || live.isPoisonous:
			return cell.EndFailed
		case engine.fault == faultHung || cluster.cutOffReplica == formatReplicaName(leader.replicaIndex):
			leader.sleepUnlocked(engine.died, 2*time.Second)
			return cell.EndFailed
		case live.tokenCount.Load() >= live.length:
			engine.idleTimes[leader.replicaIndex] = append(engine.idleTimes[leader.replicaIndex], time.Now())
			return cell.EndCompleted
		case engine.fault == faultSlow:
			leader.sleepUnlocked(engine.died, 10*testTokenInterval)
			live.tokenCount.Add(1)
		default:
			leader.sleepUnlocked(cmp.Or(live.preemptions, engine.died), time.Duration(stepTokenCount)*testTokenInterval)
			live.tokenCount.Add(stepTokenCount)
		}
	}
	return cell.EndDisconnected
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
