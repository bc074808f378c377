package proxy

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/partition/selection"
)

const (
	// immediateRetryCount retries have no delay, because another replica can usually serve the call at once.
	immediateRetryCount = 2
	minRetryDelay       = 20 * time.Millisecond
	maxRetryDelay       = 250 * time.Millisecond
	// A replica must have served a call for a progressDivisor-th of the retry timeout to restart that timeout.
	progressDivisor = 6
	// initialWindowBytes is about what TCP sends in its first round trip.
	initialWindowBytes = 16 << 10
)

var errNoReplica = errors.New("no replica may be used")

// retryState passes from each attempt of a call to the next.
type retryState struct {
	// deadline is when the call fails, unless a replica makes progress on it.
	deadline time.Time
	// Each upload that has timed out doubles the failure timeout of the next, because on a slow link the upload itself
	// can delay the readiness checks.
	timedOutUploadCount int
}

// pool is an http.RoundTripper over all replicas. Every call of the client API can be repeated, given its key.
type pool struct {
	options  *Options
	bodies   *overload.Budget
	counters *counters
	prefixes selection.Prefixes

	mutex    sync.Mutex
	replicas []*replica
	cluster  clusterSelection
	// directory is the last one that a replica announced, and directoryVersion its version.
	directory        *directory.Directory
	directoryVersion string
	// callers maps a digest of credentials to the caller's name, which determines the shard of a key.
	callers map[[32]byte]string
}

func newPool(options *Options, bodies *overload.Budget, counters *counters) *pool {
	created := &pool{
		options: options, bodies: bodies, counters: counters,
		directory: &directory.Directory{}, directoryVersion: directory.NoVersion, callers: map[[32]byte]string{},
	}
	for _, baseURL := range options.URLs {
		configured := newReplica(options, baseURL, "")
		if len(options.URLs) > 1 { // It may belong to another cluster.
			configured.exclusionReason = errNotProbed
		}
		created.replicas = append(created.replicas, configured)
	}
	return created
}

// RoundTrip repeats outgoing until a replica answers it, or until Options.RetryTimeout passes without progress.
// It then returns the last refusal, if the last attempt got one.
func (pool *pool) RoundTrip(outgoing *http.Request) (*http.Response, error) {
	ctx, retries := outgoing.Context(), retryState{deadline: time.Now().Add(pool.options.RetryTimeout)}
	owner, _ := ctx.Value(callKey{}).(*call)
	var preferred, avoided *replica
	if owner != nil {
		preferred, owner.preferredReplica = owner.preferredReplica, nil
	}
	delays := timing.NewBackoff(minRetryDelay, maxRetryDelay)
	for failureCount := 0; ; failureCount++ {
		var response *http.Response
		err, isFinal := errNoReplica, false
		if attempt := pool.startAttempt(ctx, owner, retries, preferred, avoided); attempt != nil {
			response, err = attempt.send(outgoing)
			if owner != nil && attempt.isInDoubt(response) {
				owner.isInDoubt.Store(true)
			}
			if err == nil && !isRetriable(response) {
				return response, nil
			}
			retries = attempt.computeRetryState(outgoing, err)
			// Overload must reach the client quickly, and so must the answer to a readiness check.
			isFinal = attempt.isRefusalFinal && failureCount >= immediateRetryCount
			preferred, avoided = nil, attempt.replica
		} else if pool.hasReplicaAtConnectionLimit() {
			err, isFinal = errConnectionLimit, true
		}
		if isFinal || !time.Now().Before(retries.deadline) {
			if err != nil {
				pool.options.Logger.Warn("no replica answered a call", "path", outgoing.URL.Path, "error", err)
			}
			return response, err
		}
		if response != nil {
			_ = response.Body.Close()
		}
		if !waitBeforeRetry(ctx, failureCount, delays) || owner != nil && owner.isObsolete() {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		pool.counters.retries.Add(1)
	}
}

// isRetriable includes the errors of a load balancer, such as HAProxy's 500 for a connection that breaks after a 102.
// A request's own failure has X-Should-Retry.
func isRetriable(response *http.Response) bool {
	status := response.StatusCode
	return status >= http.StatusInternalServerError && status <= http.StatusGatewayTimeout &&
		status != http.StatusNotImplemented && response.Header.Get("X-Should-Retry") != "false"
}

func waitBeforeRetry(ctx context.Context, failureCount int, delays *timing.Backoff) bool {
	if failureCount < immediateRetryCount {
		return ctx.Err() == nil
	}
	return timing.Sleep(ctx, delays.NextBackOff())
}

func (pool *pool) hasReplicaAtConnectionLimit() bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return slices.ContainsFunc(pool.replicas, func(known *replica) bool {
		return errors.Is(cmp.Or(known.failure, known.exclusionReason), errConnectionLimit)
	})
}

func (pool *pool) hasReadyReplica() bool {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	selected := pool.selectReplicaLocked(nil)
	return selected != nil && selected.getState() <= stateSlow
}

// selectReplicaLocked returns the less busy of two random replicas among those in the best state. The least busy of
// all would get every new call after its restart. It returns avoided only if no other replica answers.
func (pool *pool) selectReplicaLocked(avoided *replica) *replica {
	var storage [32]*replica
	candidates, bestRank := storage[:0], 2*stateExcluded-1
	for _, replica := range pool.replicas {
		rank := 2 * replica.getState()
		if replica == avoided {
			rank = max(rank, 2*stateUnready) + 1
		}
		if rank < bestRank {
			candidates, bestRank = candidates[:0], rank
		}
		if rank == bestRank {
			candidates = append(candidates, replica)
		}
	}
	switch len(candidates) {
	case 0:
		return nil
	case 1:
		return candidates[0]
	}
	index := rand.IntN(len(candidates))
	first, second := candidates[index], candidates[(index+1+rand.IntN(len(candidates)-1))%len(candidates)]
	if len(second.attempts) < len(first.attempts) {
		return second
	}
	return first
}
