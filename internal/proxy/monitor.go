package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/timing"
)

// A replica's silence is counted in the monitor's ticks, so a pause of the proxy itself counts as one tick.
// Any data from the replica ends it, so a busy replica needs no extra probe.
const (
	// After probeTickCount the replica is probed, after suspectTickCount it gets no new calls, and after
	// failureTickCount, which is Options.FailureTimeout, its calls move.
	probeTickCount   = 4
	suspectTickCount = 8
	failureTickCount = 16

	readinessInterval = time.Second
	// recoveryInterval is the time between the probes of a replica that is not ready.
	recoveryInterval = 250 * time.Millisecond
	// probeTimeout is in units of Options.FailureTimeout.
	probeTimeout = 3
	// A replica is slow if its probes take slowFactor times the median, plus slowMargin.
	slowFactor = 2
	slowMargin = 25 * time.Millisecond
)

var (
	errNotProbed      = errors.New("no readiness check has succeeded yet")
	errAnonymousCalls = errors.New("replica accepts calls without an API key, but the proxy is not on loopback")
	errOtherMember    = errors.New("address does not answer as the replica that the cluster announced")
)

// runMonitor probes the replicas and fails the attempts of silent ones, until ctx ends.
func (pool *pool) runMonitor(ctx context.Context) {
	var probes sync.WaitGroup
	tickInterval := pool.options.FailureTimeout / failureTickCount
	timing.RunNowAndPeriodically(ctx, tickInterval, func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.updateMembersLocked()
		for _, replica := range pool.replicas {
			pool.checkSilenceLocked(replica, tickInterval)
			isDue := !time.Now().Before(replica.nextProbeTime) || replica.silentTickCount == probeTickCount
			if isDue && !replica.isProbing {
				replica.isProbing = true
				probes.Go(func() { pool.probeReplica(ctx, replica) })
			}
		}
		pool.markSlowReplicasLocked()
		pool.logStateChangesLocked()
	})
	probes.Wait()
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, replica := range pool.replicas {
		replica.transport.CloseIdleConnections()
	}
}

func (pool *pool) checkSilenceLocked(checked *replica, tickInterval time.Duration) {
	switch {
	case checked.hasSentData.Swap(false):
		checked.silentTickCount, checked.lastDataTime = 0, time.Now()
	case len(checked.attempts) > 0 || checked.isProbing:
		checked.silentTickCount++
	}
	checked.isSilent = checked.silentTickCount >= suspectTickCount
	// If no other replica answers, the fault may be the proxy's own network, and a move would gain nothing.
	hasFailed := checked.silentTickCount >= failureTickCount &&
		slices.ContainsFunc(pool.replicas, func(other *replica) bool { return other.getState() < stateSilent })
	for attempt := range checked.attempts {
		hasExpired := checked.silentTickCount >= failureTickCount && !time.Now().Before(attempt.computeDeadlineLocked())
		if hasExpired || hasFailed && checked.silentTickCount >= failureTickCount<<attempt.timedOutUploadCount {
			attempt.cancel(errReplicaSilent)
		} else {
			attempt.checkSilenceLocked(tickInterval)
		}
	}
}

// markSlowReplicasLocked compares with the median, so at least half of the replicas stay in use.
func (pool *pool) markSlowReplicasLocked() {
	var durations []time.Duration
	for _, replica := range pool.replicas {
		if replica.getState() <= stateSlow {
			durations = append(durations, slices.Min(replica.probeDurations[:]))
		}
	}
	if len(durations) == 0 {
		return
	}
	slices.Sort(durations)
	limit := slowFactor*durations[(len(durations)-1)/2] + slowMargin
	for _, replica := range pool.replicas {
		replica.isSlow = slices.Min(replica.probeDurations[:]) > limit
	}
}

func (pool *pool) logStateChangesLocked() {
	for _, replica := range pool.replicas {
		state, reason := replica.getState(), cmp.Or(replica.exclusionReason, replica.failure)
		if state == replica.loggedState || replica.probeCount == 0 {
			continue
		}
		replica.loggedState = state
		attributes := []any{"url", replica.url.String(), "state", stateNames[state]}
		if errors.Is(reason, errNotProbed) {
			reason = replica.failure
		}
		if replica.isInOtherCluster {
			reason = errOtherCluster
		}
		if reason != nil {
			attributes = append(attributes, "reason", reason)
		}
		if state == stateReady || reason == nil && state == stateExcluded {
			pool.options.Logger.Info("replica changed state", attributes...)
		} else {
			pool.options.Logger.Warn("replica changed state", attributes...)
		}
	}
}

// recordFailure keeps new calls from the replica until it passes a probe.
func (pool *pool) recordFailure(failed *replica, err error) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if failed.failure == nil {
		failed.nextProbeTime = time.Time{}
	}
	failed.failure = err
	failed.revokeTrust(pool.options)
}

func (pool *pool) probeReplica(ctx context.Context, probed *replica) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout*pool.options.FailureTimeout)
	defer cancel()
	startTime := time.Now()
	status, header, err := probed.sendProbe(ctx, "/readyz/replica")
	memberID := header.Get(directory.ReplicaHeader)
	duration, exclusionReason := time.Since(startTime), error(nil)
	// A replica at its connection limit has answered, and still serves the connections that it has admitted.
	isUnanswered := err != nil && !errors.Is(err, errConnectionLimit)
	if err == nil {
		exclusionReason = pool.verifyReplica(ctx, probed, memberID)
	} else if isUnanswered {
		probed.transport.CloseIdleConnections() // They are probably lost too.
	}

	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	probed.probeDurations[probed.probeCount%probeSampleCount] = duration
	probed.probeCount++
	pool.recordClusterLocked(probed, header.Get(directory.ClusterHeader))
	probed.isProbing, probed.hasFailedProbe, probed.failure = false, isUnanswered, err
	probed.nextProbeTime = time.Now().Add(recoveryInterval)
	if isUnanswered {
		probed.revokeTrust(pool.options)
	}
	if err != nil {
		return
	}
	if probed.memberID != "" && memberID != "" && memberID != probed.memberID {
		probed.isLoadBalancer = true
	}
	probed.memberID, probed.exclusionReason, probed.isSilent = memberID, exclusionReason, false
	if status != http.StatusOK {
		probed.failure = fmt.Errorf("readiness check got status %d", status)
	} else {
		probed.nextProbeTime = time.Now().Add(readinessInterval)
	}
}

// verifyReplica returns the reason why a replica that answered a probe must not get calls, or nil.
func (pool *pool) verifyReplica(ctx context.Context, probed *replica, memberID string) error {
	if probed.announcedID != "" && memberID != probed.announcedID {
		return errOtherMember
	}
	pool.mutex.Lock()
	isVerified := probed.exclusionReason == nil
	pool.mutex.Unlock()
	if isVerified || !pool.options.RequiresAPIKeys {
		return nil
	}
	switch status, _, err := probed.sendProbe(ctx, "/v1/models"); {
	case err != nil:
		return err
	case status == http.StatusOK:
		return errAnonymousCalls
	case status != http.StatusUnauthorized:
		return fmt.Errorf("call without an API key got status %d, expected 401", status)
	}
	return nil
}

// buildProbe returns a GET without credentials.
func (replica *replica) buildProbe(path string) *http.Request {
	return &http.Request{
		Method: http.MethodGet, URL: replica.buildURL(path, ""),
		Header: http.Header{directory.ProxyHeader: {directory.NoVersion}},
	}
}

func (replica *replica) sendProbe(ctx context.Context, path string) (status int, _ http.Header, err error) {
	const maxBodyBytes = 4 << 10
	response, err := replica.transport.RoundTrip(replica.buildProbe(path).WithContext(ctx))
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	replica.recordData()
	// Only a connection that was read to the end is reused.
	if body, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes)); isConnectionLimitError(body) {
		return 0, nil, errConnectionLimit
	}
	return response.StatusCode, response.Header, nil
}
