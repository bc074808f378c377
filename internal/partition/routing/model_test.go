package routing

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"lengthwise/internal/executor"
	"lengthwise/internal/partition"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	keyRetention = 20 * time.Second
	claimMargin  = 10 * time.Second
	testCaller   = "caller"
	// dividedModel has servers in every partition, and wholeModel in the highest-numbered one that is active.
	dividedModel, wholeModel = "divided", "whole"
)

// world is a model of a cluster whose partitions have one shard. Its mutex guards all of their state.
type world struct {
	mutex      sync.Mutex
	random     *rand.Rand
	partitions []*modelPartition
	// faultRate is the probability of each lost reply, lost leader and refusal. maxDelay bounds each step.
	faultRate float64
	maxDelay  time.Duration
	// hasFences replaces the drain of a partition by its loss.
	hasFences bool
	// acceptances lists every stored request.
	acceptances []acceptance
	// pending tracks the commands that outlast their calls.
	pending sync.WaitGroup
}

type acceptance struct {
	id   request.ID
	key  request.KeyDigest
	spec *request.Spec
	time time.Time
}

type modelKey struct {
	status     *request.KeyStatus
	expiryTime time.Time
}

// modelPartition follows the executor's protocol for keys. Its requests end as soon as they are accepted.
type modelPartition struct {
	Partition
	world   *world
	member  partition.Member
	backend *Backend
	// isDown fails every command. refusal, if not nil, answers every new request.
	isDown  bool
	refusal *request.RefusedError

	layout                       request.KeyLayout
	keys                         map[request.KeyDigest]modelKey
	lockedKeys                   map[request.KeyDigest]bool
	lastExpiryTime, oldKeyExpiry time.Time
	commandCount                 int
	// undelivered holds the requests that a keyless retry can take.
	undelivered []request.ID
}

func newWorld(seed uint64, partitionCount int) *world {
	created := &world{random: rand.New(rand.NewPCG(seed, 0))}
	for range partitionCount {
		created.addPartition()
	}
	return created
}

func (world *world) addPartition() {
	number := len(world.partitions)
	added := &modelPartition{
		world: world, member: partition.Member{Number: uint8(number), Name: strconv.Itoa(number)},
		keys: map[request.KeyDigest]modelKey{}, lockedKeys: map[request.KeyDigest]bool{},
	}
	added.backend = world.newBackend(func() *partition.View { return &partition.View{} })
	world.partitions = append(world.partitions, added)
}

func (world *world) newBackend(getView func() *partition.View) *Backend {
	return New(Options{GetView: getView, GetRemote: func(number uint8) Partition {
		world.mutex.Lock()
		defer world.mutex.Unlock()
		return world.partitions[number]
	}})
}

// buildView returns the current state of the partitions, with a pool of 100 slots in each.
func (world *world) buildView() *partition.View {
	world.mutex.Lock()
	defer world.mutex.Unlock()
	view, wholeNumber := &partition.View{Layout: &partition.Layout{}}, 0
	for number, model := range world.partitions {
		progress := &request.KeyProgress{Layout: []byte(model.layout), IsSettled: !time.Now().Before(model.oldKeyExpiry)}
		summary := &partition.Summary{Pools: map[string]*partition.PoolSummary{}}
		summary.Keys, _ = progress.MarshalVT()
		if model.member.State == partition.Active {
			summary.Pools[dividedModel], wholeNumber = &partition.PoolSummary{SlotCount: 100, MissCost: time.Millisecond}, number
		}
		view.Layout.Members = append(view.Layout.Members, model.member)
		view.Partitions = append(view.Partitions, partition.Status{Member: model.member, Summary: summary, IsReachable: !model.isDown})
	}
	view.Partitions[wholeNumber].Summary.Pools[wholeModel] = &partition.PoolSummary{SlotCount: 100}
	return view
}

// The following functions of world and modelPartition in lower case require that the caller holds the mutex.

func (world *world) drawFault() bool { return world.random.Float64() < world.faultRate }

// wait releases the mutex for a random time.
func (world *world) wait() {
	delay := time.Duration(world.random.Int64N(int64(world.maxDelay) + 1))
	world.mutex.Unlock()
	time.Sleep(delay + time.Microsecond)
	world.mutex.Lock()
}

func (model *modelPartition) seal(layout request.KeyLayout) {
	if model.layout.Merge(layout).HasDisplacedKeys(model.layout) {
		model.oldKeyExpiry = model.lastExpiryTime
	}
	model.layout = model.layout.Merge(layout)
}

func (model *modelPartition) findKey(digest request.KeyDigest) *request.KeyStatus {
	if key := model.keys[digest]; time.Now().Before(key.expiryTime) {
		return key.status.CloneVT()
	}
	return &request.KeyStatus{}
}

// storeKey applies an Accept or a ClaimKey.
func (model *modelPartition) storeKey(digest request.KeyDigest, route *request.KeyRoute, status *request.KeyStatus) error {
	model.seal(request.KeyLayout(route.Layout))
	if err := model.checkRoute(digest, route); err != nil {
		return err
	}
	key := modelKey{status, time.Now().Add(keyRetention)}
	if status.Claim != nil {
		key.expiryTime = key.expiryTime.Add(claimMargin)
	}
	if model.keys[digest] = key; key.expiryTime.After(model.lastExpiryTime) {
		model.lastExpiryTime = key.expiryTime
	}
	return nil
}

func (model *modelPartition) checkRoute(digest request.KeyDigest, route *request.KeyRoute) error {
	stored := model.findKey(digest)
	if stored.Id != nil || stored.Claim != nil && !route.MayReplace(stored.Claim) || !request.KeyLayout(route.Layout).Covers(model.layout) {
		return &request.OutdatedRouteError{Layout: model.layout}
	}
	return nil
}

// runLocked runs a command under the key's lock. After a lost reply the command may still run later.
func (model *modelPartition) runLocked(digest request.KeyDigest, run func() error) error {
	world, result := model.world, make(chan error, 1)
	world.mutex.Lock()
	isDown, isReplyLost := model.isDown || model.member.HasLeft(), world.drawFault()
	model.commandCount++
	world.mutex.Unlock()
	if isDown {
		return request.ErrNotSent
	}
	world.pending.Go(func() {
		world.mutex.Lock()
		defer world.mutex.Unlock()
		world.wait()
		for deadline := time.Now().Add(time.Second); model.lockedKeys[digest]; world.wait() {
			if time.Now().After(deadline) {
				result <- request.ErrUnavailable
				return
			}
		}
		model.lockedKeys[digest] = true
		err := run()
		delete(model.lockedKeys, digest)
		world.wait()
		result <- err
	})
	if isReplyLost {
		return request.ErrUnavailable
	}
	return <-result
}

func (model *modelPartition) GetShardCount() int { return 1 }

func (model *modelPartition) RunCommand(_ context.Context, command *executor.Command) (*executor.Reply, error) {
	reply := &executor.Reply{}
	if claim := command.GetClaimKey(); claim != nil {
		digest := request.KeyDigest(claim.KeyDigest)
		return reply, model.runLocked(digest, func() error {
			model.world.wait()
			return model.storeKey(digest, claim.Route, &request.KeyStatus{Claim: claim.Claim})
		})
	}
	lookup := command.GetLookUpKey()
	if err := model.runLocked(request.KeyDigest(lookup.KeyDigest), func() error {
		model.seal(request.KeyLayout(lookup.Layout))
		reply.KeyStatus = model.findKey(request.KeyDigest(lookup.KeyDigest))
		reply.KeyStatus.Layout = []byte(model.layout)
		return nil
	}); err != nil {
		return nil, err
	}
	return reply, nil
}

func (model *modelPartition) IsDigestUnused(_ context.Context, digest request.KeyDigest) (bool, error) {
	var isUnused bool
	err := model.runLocked(digest, func() error {
		stored := model.findKey(digest)
		if isUnused = stored.Id == nil; isUnused && (stored.Claim != nil || !model.layout.IsSoleHome(model.member.Number, digest)) {
			return &request.OutdatedRouteError{Layout: model.layout}
		}
		return nil
	})
	return err == nil && isUnused, err
}

func (model *modelPartition) SubmitAccept(ctx context.Context, accept *request.Accept) (request.ID, error) {
	id := request.NewPartitionID(model.member.Number, 0, time.Now())
	accept.Id = id[:]
	digest, storedID := request.KeyDigest(id[8:]), id
	if accept.Route != nil {
		digest = request.KeyDigest(accept.KeyDigest)
	}
	if err := model.runLocked(digest, func() error {
		stored := model.findKey(digest)
		if stored.Id == nil {
			return model.acceptRequest(ctx, digest, accept)
		} else if storedID = request.ID(stored.Id); !bytes.Equal(stored.Fingerprint, accept.Spec.Fingerprint) {
			return request.ErrKeyConflict
		}
		return nil
	}); err != nil {
		return request.ID{}, err
	}
	return storedID, nil
}

func (model *modelPartition) acceptRequest(ctx context.Context, digest request.KeyDigest, accept *request.Accept) error {
	world, route := model.world, accept.Route
	if route != nil {
		if err := model.checkRoute(digest, route); err != nil {
			return err
		}
	}
	if world.wait(); model.refusal != nil {
		return model.refusal
	} else if world.drawFault() || model.layout.IsLeaving(model.member.Number) {
		return &request.RefusedError{Reason: scheduler.ReasonMaxWait}
	}
	if route != nil && route.Home != uint32(model.member.Number) {
		claim := &request.KeyClaim{Partition: uint32(model.member.Number), Nonce: world.random.Uint64()}
		world.mutex.Unlock()
		err := model.backend.ClaimKey(ctx, uint8(route.Home), &request.ClaimKey{KeyDigest: digest[:], Claim: claim, Route: route})
		if world.mutex.Lock(); err != nil {
			return &request.OutdatedRouteError{Layout: model.layout}
		}
	}
	if world.wait(); world.drawFault() {
		return errors.Join(request.ErrUnavailable, errors.New("the leader has crashed before its commit"))
	}
	if !model.layout.Admits(accept) {
		return &request.OutdatedRouteError{Layout: model.layout}
	}
	if route != nil {
		if err := model.storeKey(digest, route, &request.KeyStatus{Id: accept.Id, Fingerprint: accept.Spec.Fingerprint}); err != nil {
			return err
		}
	}
	world.acceptances = append(world.acceptances, acceptance{request.ID(accept.Id), digest, accept.Spec, time.Now()})
	return nil
}

func (model *modelPartition) Get(_ context.Context, _ string, id request.ID) (request.View, error) {
	return request.View{Summary: &request.Summary{Id: id[:]}}, model.runLocked(request.KeyDigest(id[8:]), func() error { return nil })
}

func (model *modelPartition) AttachRetry(context.Context, *request.Spec) (id request.ID, isAttached bool) {
	model.world.mutex.Lock()
	defer model.world.mutex.Unlock()
	if isAttached = len(model.undelivered) > 0; isAttached {
		id, model.undelivered = model.undelivered[0], model.undelivered[1:]
	}
	return id, isAttached
}

func (model *modelPartition) EndDelivery(id request.ID, isDelivered bool) {
	model.world.mutex.Lock()
	defer model.world.mutex.Unlock()
	if !isDelivered {
		model.undelivered = append(model.undelivered, id)
	}
}
