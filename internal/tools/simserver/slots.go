package simserver

import (
	"container/list"
	"sync"
	"time"
)

// Status is a snapshot of a server's slots and counters.
type Status struct {
	SlotCount    int `json:"slots"`
	RunningCount int `json:"running"`
	// ReleasingCount is the number of slots that disconnected attempts still hold.
	ReleasingCount int `json:"releasing"`
	QueuedCount    int `json:"queued"`
	// StartedCount is the total number of attempts that acquired a slot.
	StartedCount int `json:"started"`
	// FullCount is the total number of attempts with AttemptRecord.Full.
	FullCount          int               `json:"full"`
	FirstTokenLateness LatenessHistogram `json:"first_token_lateness"`
}

// slotPool grants slots in arrival order.
type slotPool struct {
	mutex  sync.Mutex
	status Status
	queue  list.List
}

// slotRequest is a pending or granted request for a slot.
type slotRequest struct {
	// full and awaitedRelease are the fields of AttemptRecord. If neither is set, the slot was free.
	full, awaitedRelease bool
	granted              chan struct{}
	element              *list.Element
}

// requestSlot takes a free slot, or else joins the queue if mayQueue is set.
func (p *slotPool) requestSlot(mayQueue bool) slotRequest {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := &p.status
	if status.RunningCount+status.ReleasingCount < status.SlotCount {
		status.RunningCount++
		status.StartedCount++
		return slotRequest{}
	}
	full := status.RunningCount+p.queue.Len() >= status.SlotCount
	if full {
		status.FullCount++
	}
	request := slotRequest{full: full, awaitedRelease: !full}
	if mayQueue {
		request.granted = make(chan struct{})
		request.element = p.queue.PushBack(request.granted)
	}
	return request
}

// cancelRequest removes a queued request. It returns false if the slot was already granted.
func (p *slotPool) cancelRequest(request slotRequest) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-request.granted:
		return false
	default:
		p.queue.Remove(request.element)
		return true
	}
}

// beginRelease marks a running slot as being released.
func (p *slotPool) beginRelease() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.RunningCount--
	p.status.ReleasingCount++
}

// finishRelease frees the slot, or grants it to the oldest queued request.
func (p *slotPool) finishRelease() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.ReleasingCount--
	if oldest := p.queue.Front(); oldest != nil {
		p.status.RunningCount++
		p.status.StartedCount++
		close(p.queue.Remove(oldest).(chan struct{}))
	}
}

func (p *slotPool) recordLateness(lateness time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.FirstTokenLateness.add(lateness)
}

func (p *slotPool) getStatus() Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.status.QueuedCount = p.queue.Len()
	return p.status
}
