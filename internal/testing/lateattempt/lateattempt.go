// Package lateattempt finds the attempts that reached a server after the gateway had replaced them.
package lateattempt

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lengthwise/internal/tools/simserver"
)

// maxDeliveryDuration is the time after a fault's repair in which the bytes that it has held arrive.
const maxDeliveryDuration = 100 * time.Millisecond

// Check returns an error for each attempt that arrived more than tolerance after its successor.
// wasDelayed reports whether, in a period, a fault could hold the bytes that were on their way to server.
func Check(
	records []simserver.AttemptRecord, tolerance time.Duration,
	wasDelayed func(server string, startTime, endTime time.Time) bool,
) (violations error) {
	recordsByID := map[string][]simserver.AttemptRecord{}
	for _, record := range records {
		recordsByID[record.RequestID] = append(recordsByID[record.RequestID], record)
	}
	delete(recordsByID, "") // A probe has no ID.
	for _, record := range records {
		arrivalTime, others := time.Unix(0, record.ArrivalTime), recordsByID[record.RequestID]
		index := slices.IndexFunc(others, func(other simserver.AttemptRecord) bool {
			return other.AttemptNumber > record.AttemptNumber &&
				time.Duration(record.ArrivalTime-other.ArrivalTime) > tolerance
		})
		if index >= 0 && !wasDelayed(record.Server, arrivalTime.Add(-maxDeliveryDuration), arrivalTime) {
			violations = errors.Join(violations, fmt.Errorf(
				"attempt %d of %s reached %s at %s, %s after attempt %d, which no fault explains",
				record.AttemptNumber, record.RequestID, record.Server, arrivalTime.Format("15:04:05.000"),
				time.Duration(record.ArrivalTime-others[index].ArrivalTime), others[index].AttemptNumber))
		}
	}
	return violations
}
