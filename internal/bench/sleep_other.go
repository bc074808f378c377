//go:build !linux

package bench

import "time"

func sleepPrecisely(deadline time.Time) { time.Sleep(time.Until(deadline)) }
