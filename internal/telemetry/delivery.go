package telemetry

import (
	"sync"
	"time"

	"lengthwise/internal/request"
)

const (
	// minDeliveryDelay keeps the usual requests, which lose a few milliseconds, from evicting the notable ones.
	minDeliveryDelay = 50 * time.Millisecond
	maxDeliveryCount = 1 << 14
)

// Delivery is the part of a request's timeline that only the replica which served its client has seen.
type Delivery struct {
	// Delay is the time from the leader's receipt of the first token until the call had it, without any withholding.
	Delay time.Duration `json:"delay_ns"`
}

// deliveryLog holds the latest maxDeliveryCount deliveries that had a delay.
type deliveryLog struct {
	mutex      sync.Mutex
	deliveries map[request.ID]Delivery
	// ids is a ring whose oldest element is at nextIndex.
	ids       []request.ID
	nextIndex int
}

// measureWithholding returns the part of a first submission's TimeToFirstToken in which the gateway withheld the
// output on purpose. It does so with a tool call, and with an unstreamed reply that could not be continued.
func measureWithholding(call *Observation) time.Duration {
	summary := call.Summary
	if !summary.IsFinished() || call.Stream && !endsInToolCall(summary) ||
		call.TimeToFirstToken < measureInterval(summary.AcceptTime, summary.FinishTime) {
		return 0
	}
	return measureInterval(summary.FirstTokenTime, summary.FinishTime)
}

func (log *deliveryLog) recordCall(call *Observation) {
	summary := call.Summary
	generationTime := measureInterval(GetReceiveTime(summary).UnixMicro(), summary.FirstTokenTime)
	delivery := Delivery{Delay: call.TimeToFirstToken - measureWithholding(call) - generationTime}
	if delivery.Delay < minDeliveryDelay {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.deliveries == nil {
		log.deliveries, log.ids = map[request.ID]Delivery{}, make([]request.ID, maxDeliveryCount)
	}
	delete(log.deliveries, log.ids[log.nextIndex])
	log.deliveries[call.ID], log.ids[log.nextIndex] = delivery, call.ID
	log.nextIndex = (log.nextIndex + 1) % maxDeliveryCount
}

// FindDelivery returns what this replica saw of a request, which is zero if that was nothing notable.
func (recorder *Recorder) FindDelivery(id request.ID) Delivery {
	recorder.deliveries.mutex.Lock()
	defer recorder.deliveries.mutex.Unlock()
	return recorder.deliveries.deliveries[id]
}
