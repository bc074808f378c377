package simulation

import (
	"slices"
	"sync"
	"time"

	"lengthwise/internal/testing/lateattempt"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/simserver"
)

// deliveryDelaySet holds, by server name, the periods in which a fault holds the bytes that were sent to it.
type deliveryDelaySet struct {
	mutex   sync.Mutex
	periods map[string][]checker.Interval
}

// listDelayedServers returns the candidates for which the fault can delay an attempt after its last check.
// A sidecar makes that check itself, so no fault of a replica can delay the attempts of its server.
func (kind *faultKind) listDelayedServers(candidates []*server) []*server {
	return slices.DeleteFunc(slices.Clone(candidates), func(s *server) bool {
		if s.sidecar != nil {
			return kind.name != "sidecar-pause"
		}
		return !slices.Contains([]string{pause.name, "cpu-quota", "silent-host", serverPartition.name}, kind.name)
	})
}

// recordFault adds a fault that began at startTime and has just been repaired.
func (set *deliveryDelaySet) recordFault(servers []*server, startTime time.Time) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.periods == nil {
		set.periods = map[string][]checker.Interval{}
	}
	period := checker.Interval{Start: startTime, End: time.Now()}
	for _, s := range servers {
		set.periods[s.name] = append(set.periods[s.name], period)
	}
}

// checkLateAttempts permits an attempt after its successor only if a fault has held its bytes in transit.
func (c *cluster) checkLateAttempts(records []simserver.AttemptRecord) error {
	return lateattempt.Check(c.removeForgottenAttempts(records), 0, func(server string, startTime, endTime time.Time) bool {
		return overlapsAny(c.deliveryDelays.periods[server], startTime, endTime)
	})
}
