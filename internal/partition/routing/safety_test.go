package routing

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/partition"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/prefix"
)

var seedCount = flag.Int("seeds", 24, "number of histories of TestKeysHoldWhilePartitionsJoinDrainAndFail")

// observedCall is one call of a client, with its answer.
type observedCall struct {
	key request.KeyDigest
	// spec is nil for IsKeyUnused, whose true is recorded as a refusal.
	spec               *request.Spec
	startTime, endTime time.Time
	id                 request.ID
	err                error
}

func TestKeysHoldWhilePartitionsJoinDrainAndFail(t *testing.T) {
	var acceptedCount, retiredCount, settledCount int
	for seed := range uint64(*seedCount) {
		synctest.Test(t, func(t *testing.T) {
			world := newWorld(seed, 1+int(seed%3))
			world.faultRate, world.maxDelay = 0.08, 40*time.Millisecond
			calls := world.runHistory(seed)
			world.checkHistory(t, seed, calls)
			acceptedCount += len(world.acceptances)
			for number := range uint8(len(world.partitions)) {
				if world.partitions[number].member.HasLeft() {
					retiredCount++
				} else if number > 2 && world.partitions[number].layout.GetState(number) == request.MemberActive {
					settledCount++
				}
			}
		})
	}
	if acceptedCount < 100**seedCount || retiredCount < *seedCount/2 || settledCount < *seedCount/8 {
		t.Errorf("expected the histories to reach every stage, actual %d acceptances, %d retired and %d settled partitions",
			acceptedCount, retiredCount, settledCount)
	}
}

func TestKeysOfSurvivingRequestsHoldAfterAFence(t *testing.T) {
	settledCount := 0
	for seed := range uint64(*seedCount) {
		synctest.Test(t, func(t *testing.T) {
			world := newWorld(seed, 3+int(seed%3))
			world.faultRate, world.maxDelay, world.hasFences = 0.08, 40*time.Millisecond, true
			calls, isGivenUp := world.runHistory(seed), map[request.KeyDigest]bool{}
			for _, accepted := range world.acceptances {
				isGivenUp[accepted.key] = isGivenUp[accepted.key] || world.partitions[accepted.id.Partition()].member.HasLeft()
			}
			world.acceptances = slices.DeleteFunc(world.acceptances, func(accepted acceptance) bool { return isGivenUp[accepted.key] })
			world.checkHistory(t, seed, slices.DeleteFunc(calls, func(call observedCall) bool { return isGivenUp[call.key] }))
			for _, model := range world.partitions {
				if model.layout.GetState(model.member.Number) == request.MemberRetired {
					settledCount++
				}
			}
		})
	}
	if settledCount < *seedCount/2 {
		t.Errorf("expected at least %d fenced partitions whose search has ended, actual %d", *seedCount/2, settledCount)
	}
}

// runHistory changes the partitions under the load of routers whose views lag by up to a minute.
func (world *world) runHistory(seed uint64) (calls []observedCall) {
	var workers sync.WaitGroup
	startTime := time.Now()
	isRunning := func() bool { return time.Since(startTime) < 3*time.Minute }
	workers.Go(func() {
		var view *partition.View
		for sealer := world.newBackend(func() *partition.View { return view }); isRunning(); time.Sleep(time.Second) {
			view = world.buildView()
			world.changePartitions(sealer.GetKeyLayout())
		}
	})
	for index, maxLag := range []time.Duration{time.Second, 5 * time.Second, time.Minute} {
		var view atomic.Pointer[partition.View]
		var backend atomic.Pointer[Backend]
		view.Store(world.buildView())
		backend.Store(world.newBackend(view.Load))
		workers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, uint64(index))); isRunning(); {
				time.Sleep(time.Duration(random.Int64N(int64(maxLag))))
				if random.IntN(4) > 0 {
					view.Store(world.buildView())
				}
				if random.IntN(4) == 0 { // A restart forgets what the replies have taught.
					backend.Store(world.newBackend(view.Load))
				}
			}
		})
		for client := range 2 {
			workers.Go(func() {
				for random := rand.New(rand.NewPCG(seed, uint64(10+2*index+client))); isRunning(); time.Sleep(time.Millisecond) {
					// The clients meet on a new key every 500 ms, and return to older ones.
					keyIndex := int(time.Since(startTime)/(500*time.Millisecond)) - random.IntN(2)*random.IntN(60)
					call := callWithKey(backend.Load(), random, keyIndex)
					world.mutex.Lock()
					calls = append(calls, call)
					world.mutex.Unlock()
					time.Sleep(time.Duration(random.IntN(400)) * time.Millisecond)
				}
			})
		}
	}
	workers.Wait()
	world.pending.Wait()
	return calls
}

// changePartitions adds, drains, retires, stops, restarts and seals partitions at random.
func (world *world) changePartitions(layout request.KeyLayout) {
	world.mutex.Lock()
	defer world.mutex.Unlock()
	activeCount := 0
	for _, model := range world.partitions {
		if model.isDown = world.random.IntN(25) == 0; world.random.IntN(4) == 0 {
			model.seal(layout)
		}
		if model.member.State == partition.Active {
			activeCount++
		} else if !world.hasFences && model.layout.IsLeaving(model.member.Number) && !time.Now().Before(model.lastExpiryTime) {
			model.member.State = partition.Retired
		}
	}
	for range 2 {
		selected := world.partitions[world.random.IntN(len(world.partitions))]
		switch draw := world.random.IntN(120); {
		case draw == 0:
			world.addPartition()
		case draw < 3 && activeCount > 1 && selected.member.State == partition.Active:
			if selected.member.State, activeCount = partition.Draining, activeCount-1; world.hasFences {
				selected.member.State = partition.Fenced
			}
		}
	}
}

func callWithKey(backend *Backend, random *rand.Rand, keyIndex int) observedCall {
	key := strconv.Itoa(keyIndex)
	if keyIndex%4 == 0 {
		key = request.FormatHomeKey(uint8(keyIndex/4%5), key)
	}
	call := observedCall{key: request.DigestKey(testCaller, key), startTime: time.Now()}
	if random.IntN(6) == 0 {
		isUnused, _ := backend.IsKeyUnused(backgroundContext, testCaller, key)
		if call.err = request.ErrUnavailable; isUnused {
			call.err = &request.RefusedError{}
		}
	} else {
		// One body in eight differs. The targets of equal bodies differ too, as they do under a changing load.
		call.spec = &request.Spec{Caller: testCaller, Model: dividedModel, Fingerprint: []byte{byte(random.IntN(8) / 7)}}
		switch random.IntN(3) {
		case 0:
			call.spec.Model = wholeModel
		case 1:
			call.spec.PrefixHashes, call.spec.AffinityKey = make(prefix.Hashes, 8), random.Uint64()
		}
		call.id, call.err = backend.Submit(backgroundContext, call.spec, key)
	}
	call.endTime = time.Now()
	return call
}

func (world *world) checkHistory(t *testing.T, seed uint64, calls []observedCall) {
	byKey := map[request.KeyDigest][]acceptance{}
	for _, accepted := range world.acceptances {
		if earlier := byKey[accepted.key]; len(earlier) > 0 && accepted.time.Sub(earlier[len(earlier)-1].time) < keyRetention {
			t.Errorf("seed %d: key %x has started twice, as %s and %s", seed, accepted.key, earlier[len(earlier)-1].id, accepted.id)
		}
		byKey[accepted.key] = append(byKey[accepted.key], accepted)
	}
	for _, call := range calls {
		var overlapping []acceptance
		isStoredThroughout := false
		for _, accepted := range byKey[call.key] {
			if expiryTime := accepted.time.Add(keyRetention); !accepted.time.After(call.endTime) && expiryTime.After(call.startTime) {
				overlapping = append(overlapping, accepted)
				isStoredThroughout = isStoredThroughout || accepted.time.Before(call.startTime) && expiryTime.After(call.endTime)
			}
		}
		hasEqualBody := func(accepted acceptance) bool { return bytes.Equal(accepted.spec.Fingerprint, call.spec.Fingerprint) }
		_, isRefused := errors.AsType[*request.RefusedError](call.err)
		var isRight bool
		switch {
		case call.err == nil:
			isRight = slices.ContainsFunc(overlapping, func(accepted acceptance) bool { return accepted.id == call.id && hasEqualBody(accepted) })
		case errors.Is(call.err, request.ErrKeyConflict):
			isRight = slices.ContainsFunc(overlapping, func(accepted acceptance) bool { return !hasEqualBody(accepted) })
		case isRefused:
			isRight = !isStoredThroughout && !slices.ContainsFunc(byKey[call.key], func(accepted acceptance) bool {
				return call.spec != nil && &accepted.spec.Fingerprint[0] == &call.spec.Fingerprint[0]
			})
		case errors.Is(call.err, request.ErrExpired): // The request's partition has retired during the call.
			isRight = len(overlapping) > 0 && !isStoredThroughout
		default:
			isRight = errors.Is(call.err, request.ErrUnavailable)
		}
		if !isRight {
			t.Errorf("seed %d: call with key %x from %s to %s got %s and error %v, but the key's requests are %v",
				seed, call.key, call.startTime, call.endTime, call.id, call.err, byKey[call.key])
		}
	}
}
