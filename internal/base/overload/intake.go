package overload

import (
	"container/list"
	"math"
	"time"
)

// Class is what the first bytes of an HTTP request show about its urgency and its cost.
type Class int

const (
	// Urgent is a call that starts no work, such as a resumption, a cancellation or a health probe. It goes first.
	Urgent Class = iota
	// Screened is a submission that can be refused without a handler.
	Screened
	// Unscreened is any other call.
	Unscreened
	// Handshake is the first call of a TLS connection. It goes after the others, because an answer on an open
	// connection frees that for another call, at a tenth of the cost.
	Handshake
	// Connection is the acceptance of a connection, whose class is not yet known.
	Connection
)

// intakeCosts holds the CPU time of a refusal or a short answer in each Class, in units of intakeUnit.
var intakeCosts = [...]int{Urgent: 3, Screened: 1, Unscreened: 2, Handshake: 16, Connection: 2}

const (
	// A round lasts from one sample to the next, so every runnable goroutine has had a turn in it. On a replica that is
	// short of CPU time, all calls that start in a round together get intakeSlice of each core in use, which is about
	// what the Go scheduler gives one busy goroutine. Their number therefore does not lengthen the round.
	intakeSlice, intakeUnit = 20 * time.Millisecond, 40 * time.Microsecond
	// The longer they wait, the more slices they get, up to maxSliceCount.
	maxSliceCount = 3
	// minCredit applies however little CPU time the process gets, and relaxedCredit while it is not short of it.
	minCredit, relaxedCredit = 32, 768
	// New connections and their handshakes each have a reservedDivisor-th of the credit even if the calls use all of
	// it, because health checks need them.
	reservedDivisor = 4
	// backlogWait is the wait from which the intake has a backlog, and new submissions must leave it their CPU time.
	backlogWait = 200 * time.Millisecond
	// From criticalHandshakeWait on, they leave the handshakes all of it.
	criticalHandshakeWait = 700 * time.Millisecond
	// Handshakes start in arrival order up to maxOrderedWait, which is below the official SDKs' timeout for connecting.
	maxOrderedWait = 4500 * time.Millisecond
	// maxHandshakeWait is below the API's timeout for a handshake, after which its CPU time would be wasted.
	maxHandshakeWait = 8 * time.Second
)

// lane is a queue with its own credit.
type lane struct {
	// credit is the cost that may still start in this round.
	credit int
	// waiters holds each *intakeWaiter, oldest first.
	waiters list.List
}

// intake paces the work that no gate has admitted. Clients that retry can send so many calls that refusing them alone
// would fill the run queue. See journal/overload-priorities.md.
type intake struct {
	urgent, submissions, handshakes, connections lane
	isStopped                                    bool
}

type intakeWaiter struct {
	class       Class
	arrivalTime time.Time
	// result has room for the one value that it receives.
	result chan bool
}

// WaitForIntake blocks, while the gate is saturated, until another request of class may start. It always paces
// handshakes, because a burst of them can fill the run queue before any submission reaches the gate. It returns false
// only for a handshake that has not had its turn in time, whose connection the caller must close.
func (gate *Gate) WaitForIntake(class Class) bool {
	if gate == nil || class != Handshake && !gate.IsSaturated() {
		return true
	}
	lane := gate.intake.getLane(class)
	gate.mutex.Lock()
	gate.recordUse()
	if lane.credit > 0 || gate.intake.isStopped {
		lane.credit -= intakeCosts[class]
		gate.mutex.Unlock()
		return true
	}
	waiting := &intakeWaiter{class: class, arrivalTime: time.Now(), result: make(chan bool, 1)}
	lane.waiters.PushBack(waiting)
	gate.mutex.Unlock()
	return <-waiting.result
}

// stopIntake admits all present and later waiters.
func (gate *Gate) stopIntake() {
	gate.mutex.Lock()
	defer gate.mutex.Unlock()
	gate.intake.isStopped = true
	gate.intake.startRound(math.MaxInt)
}

func (intake *intake) getLane(class Class) *lane {
	switch class {
	case Urgent:
		return &intake.urgent
	case Handshake:
		return &intake.handshakes
	case Connection:
		return &intake.connections
	default:
		return &intake.submissions
	}
}

func (intake *intake) hasWaiters() bool {
	return intake.urgent.waiters.Len()+intake.submissions.waiters.Len()+
		intake.handshakes.waiters.Len()+intake.connections.waiters.Len() > 0
}

func (intake *intake) getLongestWait() time.Duration {
	return max(intake.submissions.getLongestWait(), intake.handshakes.getLongestWait())
}

// computeCredit returns the credit of a round on a replica that is short of CPU time.
func computeCredit(coreCount float64, longestWait time.Duration) int {
	sliceCount := min(1+float64(longestWait)/float64(2*backlogWait), maxSliceCount)
	return max(int(sliceCount*coreCount*float64(intakeSlice/intakeUnit)), minCredit)
}

// startRound passes credit from lane to lane. What the waiters of one leave also serves its arrivals in this round.
func (intake *intake) startRound(credit int) {
	for range credit / intakeCosts[Connection] {
		if intake.handshakes.getLongestWait() < maxHandshakeWait {
			break
		}
		intake.handshakes.waiters.Remove(intake.handshakes.waiters.Front()).(*intakeWaiter).result <- false
	}
	reserved := credit / reservedDivisor
	credit = intake.urgent.admitWaiters(credit, true)
	credit = intake.submissions.admitWaiters(max(credit, reserved), false)
	intake.handshakes.admitWaiters(max(credit, reserved), intake.handshakes.getLongestWait() < maxOrderedWait)
	intake.connections.admitWaiters(max(credit/2, reserved), true)
}

func (lane *lane) getLongestWait() time.Duration {
	if oldest := lane.waiters.Front(); oldest != nil {
		return time.Since(oldest.Value.(*intakeWaiter).arrivalTime)
	}
	return 0
}

// admitWaiters returns the credit that is left. Unless isOrdered, it takes from both ends in turn. In arrival order,
// a lasting backlog would admit only those whose clients have timed out. In the reverse order, immediate retries would
// starve the others.
func (lane *lane) admitWaiters(credit int, isOrdered bool) int {
	lane.credit = credit
	for takesNewest := false; lane.credit > 0 && lane.waiters.Len() > 0; takesNewest = !takesNewest && !isOrdered {
		next := lane.waiters.Front()
		if takesNewest {
			next = lane.waiters.Back()
		}
		waiting := lane.waiters.Remove(next).(*intakeWaiter)
		lane.credit -= intakeCosts[waiting.class]
		waiting.result <- true
	}
	return lane.credit
}
