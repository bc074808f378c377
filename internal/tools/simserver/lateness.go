package simserver

import (
	"math/bits"
	"time"
)

const latenessUnit = 250 * time.Microsecond

// LatenessHistogram counts the first tokens by how late the simulated server itself generated them, which
// shows that its process lacks CPU. Element 0 counts those under 0.25 ms, and each further element doubles that limit.
type LatenessHistogram [18]int

func (histogram *LatenessHistogram) add(lateness time.Duration) {
	histogram[min(bits.Len64(uint64(lateness/latenessUnit)), len(histogram)-1)]++
}

// ListSecondsSince returns, for each token that earlier does not count, the lower bound of its lateness.
func (histogram *LatenessHistogram) ListSecondsSince(earlier LatenessHistogram) (values []float32) {
	for index, count := range histogram {
		lowerBound := time.Duration(1<<index>>1) * latenessUnit
		for range count - earlier[index] {
			values = append(values, float32(lowerBound.Seconds()))
		}
	}
	return values
}
