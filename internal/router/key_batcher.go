package router

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// keyRoundInterval is the least time between the starts of two rounds. A round does not wait for the previous one.
const keyRoundInterval = 20 * time.Millisecond

// DigestSize is the length of each key in KeyBatch.Digests.
const DigestSize = len(request.KeyDigest{})

// KeyBatch is the keys of one call.
type KeyBatch struct {
	Digests []byte
	done    chan struct{}
	states  []byte
}

// Finish takes one executor.KeyState for each key. The keys without one are undecided.
func (batch *KeyBatch) Finish(states []byte) {
	batch.states = states
	close(batch.done)
}

// KeyRound maps the name of a replica to its batch.
type KeyRound map[string]*KeyBatch

func (round KeyRound) addBatch(name string) *KeyBatch {
	if round[name] == nil {
		round[name] = &KeyBatch{done: make(chan struct{})}
	}
	return round[name]
}

// KeyBatcher gathers lookups into rounds. An overloaded process refuses several times as many requests as it accepts,
// so a call for each refused key would take much of its CPU. See journal/overload.md.
type KeyBatcher struct {
	// Context ends the pauses between rounds, and Go starts a goroutine.
	Context context.Context
	Go      func(func())
	// RunRound must finish each batch.
	RunRound func(KeyRound)

	mutex     sync.Mutex
	next      KeyRound
	isRunning bool
}

// KeyLookup is one key of a batch. The zero value is undecided.
type KeyLookup struct {
	batch *KeyBatch
	index int
}

// AddKey adds digest to the next batch for the replica with the given name.
func (batcher *KeyBatcher) AddKey(name string, digest request.KeyDigest) KeyLookup {
	batcher.mutex.Lock()
	defer batcher.mutex.Unlock()
	if batcher.next == nil {
		batcher.next = KeyRound{}
	}
	batch := batcher.next.addBatch(name)
	batch.Digests = append(batch.Digests, digest[:]...)
	if !batcher.isRunning {
		batcher.isRunning = true
		batcher.Go(batcher.startRounds)
	}
	return KeyLookup{batch, len(batch.Digests)/DigestSize - 1}
}

func (batcher *KeyBatcher) startRounds() {
	for ; ; timing.Sleep(batcher.Context, keyRoundInterval) {
		batcher.mutex.Lock()
		round := batcher.next
		batcher.next, batcher.isRunning = nil, round != nil
		batcher.mutex.Unlock()
		if round == nil {
			return
		}
		batcher.Go(func() { batcher.RunRound(round) })
	}
}

// WaitForState returns executor.KeyUndecided if ctx ends first.
func (lookup KeyLookup) WaitForState(ctx context.Context) executor.KeyState {
	if lookup.batch == nil {
		return executor.KeyUndecided
	}
	select {
	case <-lookup.batch.done:
		if lookup.index < len(lookup.batch.states) {
			return executor.KeyState(lookup.batch.states[lookup.index])
		}
	case <-ctx.Done():
	}
	return executor.KeyUndecided
}
