//go:build !phasetrace

package phasetrace

// IsEnabled is false by default, because a trace grows by 300 bytes for each request. Build with the tag "phasetrace"
// to see where a benchmark's wait arises, as in journal/time-breakdown.md.
const IsEnabled = false

func appendEvent(Event) {}
