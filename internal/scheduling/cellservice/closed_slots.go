package cellservice

import (
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/latency"
)

// closedSlot is a slot that its server may still hold. No reservation tells a cell's next host of it.
type closedSlot struct {
	server    string
	closeTime time.Time
}

// recordClosedSlots follows the end of the reservation's attempt.
func (reservation *SlotReservation) recordClosedSlots(end cell.AttemptEnd) {
	if end != cell.EndDisconnected {
		return
	}
	link, now := reservation.link, time.Now()
	for len(link.closedSlots) > 0 && now.Sub(link.closedSlots[0].closeTime) > latency.MaxReleaseTime {
		link.closedSlots = link.closedSlots[1:]
	}
	for range max(1, reservation.request.Spec.ChoiceCount) {
		link.closedSlots = append(link.closedSlots, closedSlot{reservation.server, now})
	}
}

func (link *cellLink) listClosedSlots() (slots []*ClosedSlot) {
	for _, closed := range link.closedSlots {
		slots = append(slots, &ClosedSlot{Server: closed.server, AgeNanoseconds: int64(time.Since(closed.closeTime))})
	}
	return slots
}

func (host *host) adoptClosedSlots(snapshot *Snapshot) {
	for _, closed := range snapshot.ClosedSlots {
		host.addInput(cell.AdoptRelease{Server: closed.Server, Age: time.Duration(closed.AgeNanoseconds)})
	}
}
