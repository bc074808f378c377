// Package wakeup signals goroutines through channels of capacity 1, on which pending signals merge.
package wakeup

// Send wakes one receiver of channel, now or at its next receive. It never blocks.
func Send(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
