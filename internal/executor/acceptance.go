package executor

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/request"
)

// acceptance is the commit of a new request, which its first attempt may overlap.
type acceptance struct {
	// done is closed when the commit has ended. err and the job's subscription are valid from then on.
	done chan struct{}
	err  error
	// serial names the request in the log. It is 0 until the commit.
	serial atomic.Uint64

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
	accept := &request.Accept{Id: submitted.Id, Spec: submitted.Spec.WithBody(submitted.Spec.Body), KeyDigest: submitted.KeyDigest}
	accept.Spec.MaxWait = job.pool.MaxWait.Microseconds()
	select {
	case grant := <-job.ticket.Grants():
		accept.Server = grant.Server
	default:
	}
	job.view = request.NewView(&request.Entry{WallTime: time.Now().UnixMicro(), Clock: job.leader.proposer.readClock()}, accept, 0)
	defer func() {
		<-job.acceptance.done
		job.unsubscribe()
	}()
	if accept.Server != "" && job.leader.mayDispatchEarly() {
		go func() { onAccepted(job.commitAcceptance(accept, deferred)) }()
		return job.run()
	}
	if accept.Server != "" {
		job.pool.Upstream.WarmConnection(accept.Server) // The handshake overlaps the commit.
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
		job.cancel(err)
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
	record := &request.Record{Operation: &request.Record_Accept{Accept: accept}}
	if err := job.leader.waitFor(job.leader.ctx, job.leader.proposer.addRecord(record, job.reader, urgency)); err != nil {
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
		job.leader.proposer.expedite(job.reader)
		<-job.acceptance.done
	}
	if job.acceptance.err != nil {
		return job.acceptance.err
	}
	return job.refreshView()
}

// proposeFragment proposes output, whose Serial it sets. Only a request's first output is urgent.
func (job *job) proposeFragment(fragment request.Fragment, isFirstOutput bool) {
	if job.acceptance.serial.Load() == 0 && job.holdEarlyFragment(fragment) {
		return
	}
	urgency := deferred
	if isFirstOutput {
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
		job.leader.proposer.expedite(job.reader)
	}
	fragment.Events = slices.Clone(fragment.Events)
	acceptance.earlyFragments = append(acceptance.earlyFragments, fragment)
	return true
}
