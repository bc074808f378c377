package timing

import (
	"time"

	"github.com/cenkalti/backoff/v7"
)

// Backoff yields the delays between the tries of one operation.
type Backoff = backoff.ExponentialBackOff

// NewBackoff returns delays between half of a bound and that bound, which doubles from firstBound to maxBound.
func NewBackoff(firstBound, maxBound time.Duration) *Backoff {
	return &Backoff{
		InitialInterval: firstBound * 3 / 4, MaxInterval: maxBound * 3 / 4, Multiplier: 2, RandomizationFactor: 1.0 / 3,
	}
}
