package executor

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// acceptance is the commit of a new request, which its first attempt may overlap.
type acceptance struct {
	// done is closed when the commit has ended. err and the job's subscription are valid from then on.
	done chan struct{}
	err  error
	// serial names the request in the log. It is 0 until the commit.
	serial atomic.Uint64
	// isAwaited is set once output or the job's next record waits for the commit.
	isAwaited atomic.Bool

	// mutex guards earlyFragments, the output that has arrived before the serial.
	mutex          sync.Mutex
	earlyFragments []request.Fragment
}

func (acceptance *acceptance) complete(serial uint64) {
	acceptance.serial.Store(serial)
	close(acceptance.done)
}

// acceptAndRun commits a new request, together with its first attempt if a slot is already granted.
// Under a lease that attempt starts at once, so that the commit overlaps the server's prefill.
func (job *job) acceptAndRun(submitted *request.Accept, onAccepted func(error)) error {
	err := job.commitAndRun(submitted, onAccepted)
	if errors.Is(err, bodystore.ErrNotStored) { // Nothing was proposed, so only the slot remains.
		job.leader.service.options.Logger.Warn("request was not accepted", "id", job.id, "error", err)
		job.reservation.Release(cell.EndUnused)
		return nil
	}
	return err
}

func (job *job) commitAndRun(submitted *request.Accept, onAccepted func(error)) error {
	job.body = submitted.Spec.Body
	accept := &request.Accept{
		Id: submitted.Id, Spec: submitted.Spec.WithBody(job.body), KeyDigest: submitted.KeyDigest, KeyLookupIndex: submitted.KeyLookupIndex,
	}
	accept.Spec.MaxWait = job.pool.MaxWait.Microseconds()
	select {
	case grant := <-job.reservation.Grants():
		accept.Server = grant.Server
	default:
	}
	job.view = request.NewView(&request.Entry{WallTime: time.Now().UnixMicro(), Clock: job.leader.proposer.readClock()}, accept, 0)
	defer func() {
		<-job.acceptance.done
		job.unsubscribe()
	}()
	if accept.Server != "" && job.leader.beginEarlyDispatch() {
		go func() {
			defer job.leader.endEarlyDispatch()
			onAccepted(job.commitAcceptance(accept, deferred))
		}()
		return job.run()
	}
	if accept.Server != "" {
		job.pool.EnginePool.WarmConnection(accept.Server) // The handshake overlaps the commit.
	}
	onAccepted(job.commitAcceptance(accept, urgent))
	if err := job.waitForAcceptance(); err != nil {
		return err
	}
	return job.run()
}

// commitAcceptance commits accept, then proposes the output that has arrived meanwhile. It does not use job.view.
func (job *job) commitAcceptance(accept *request.Accept, urgency urgency) error {
	acceptance := &job.acceptance
	view, err := job.storeRequest(accept, urgency)
	acceptance.mutex.Lock()
	defer acceptance.mutex.Unlock()
	if acceptance.err = err; err != nil {
		job.abort(newCancelledFailure()) // This ends the attempt. The result is never proposed.
		close(acceptance.done)
		return err
	}
	for _, fragment := range acceptance.earlyFragments {
		fragment.Serial = view.Serial
		job.leader.proposer.addFragment(fragment, job.reader, deferred)
	}
	if acceptance.earlyFragments != nil {
		job.leader.proposer.expedite(job.reader)
	}
	acceptance.earlyFragments = nil
	acceptance.complete(view.Serial)
	return nil
}

// storeRequest makes the request durable on a majority and returns its committed state.
func (job *job) storeRequest(accept *request.Accept, urgency urgency) (request.View, error) {
	leader := job.leader
	err := leader.service.options.Bodies.Commit(leader.ctx, accept.Spec, func(logged *request.Spec) error {
		accept.Spec = logged
		applied := leader.proposer.addRecord(&request.Record{Operation: &request.Record_Accept{Accept: accept}}, job.reader, urgency)
		if job.acceptance.isAwaited.Load() { // The body took longer than the prefill.
			leader.proposer.expedite(job.reader)
		}
		return leader.waitFor(leader.ctx, applied)
	})
	if err != nil {
		return request.View{}, err
	}
	if err := job.subscribe(); err != nil {
		return request.View{}, err
	}
	return job.subscription.Read()
}

// waitForAcceptance replaces the provisional view with the committed one.
func (job *job) waitForAcceptance() error {
	if job.view.Serial != 0 {
		return nil
	}
	select {
	case <-job.acceptance.done:
	default:
		job.expediteAcceptance()
		<-job.acceptance.done
	}
	if job.acceptance.err != nil {
		return job.acceptance.err
	}
	return job.refreshView()
}

func (job *job) expediteAcceptance() {
	job.acceptance.isAwaited.Store(true)
	job.leader.proposer.expedite(job.reader)
}

// proposeFragment proposes output, whose Serial it sets. Only the first output is urgent, also that after a failure.
func (job *job) proposeFragment(fragment request.Fragment, isFirstOutput bool) {
	if job.acceptance.serial.Load() == 0 && job.holdEarlyFragment(fragment) {
		return
	}
	urgency := deferred
	if isFirstOutput || job.isRecovering.Load() && job.isRecovering.Swap(false) {
		urgency = urgent
	}
	fragment.Serial = job.acceptance.serial.Load()
	job.leader.proposer.addFragment(fragment, job.reader, urgency)
}

// holdEarlyFragment returns false if the request has been committed meanwhile.
func (job *job) holdEarlyFragment(fragment request.Fragment) bool {
	acceptance := &job.acceptance
	acceptance.mutex.Lock()
	defer acceptance.mutex.Unlock()
	if acceptance.serial.Load() != 0 {
		return false
	}
	if acceptance.earlyFragments == nil {
		job.expediteAcceptance()
	}
	fragment.Events = slices.Clone(fragment.Events)
	acceptance.earlyFragments = append(acceptance.earlyFragments, fragment)
	return true
}
