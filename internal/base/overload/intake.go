package overload

import "container/list"

// intake paces the parsing of HTTP requests on a saturated replica. Clients that retry can send so many requests that
// reading their headers alone fills the run queue, before the gate can tell a new submission from any other call.
type intake struct {
	// credit is the number of requests that may still start before the next sample.
	credit int
	// waiters holds a chan struct{} for each request that waits, oldest first.
	waiters list.List
}

// WaitForIntake blocks, while the gate is saturated, until another request may be parsed.
func (gate *Gate) WaitForIntake() {
	if !gate.IsSaturated() {
		return
	}
	gate.mutex.Lock()
	if gate.intake.credit > 0 || !gate.isSaturated.Load() {
		gate.intake.credit--
		gate.mutex.Unlock()
		return
	}
	admitted := make(chan struct{})
	gate.intake.waiters.PushBack(admitted)
	gate.mutex.Unlock()
	select {
	case <-admitted:
	case <-gate.stopped:
	}
}

func (intake *intake) refill() {
	for intake.credit = maxIntakePerSample; intake.credit > 0 && intake.waiters.Len() > 0; intake.credit-- {
		close(intake.waiters.Remove(intake.waiters.Front()).(chan struct{}))
	}
}
