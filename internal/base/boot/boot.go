// Package boot identifies the machine's current boot, and reads a clock that all of its processes share.
package boot

import "time"

// Clock is a reading of the machine's monotonic clock. Two readings are comparable only if their IDs are equal.
type Clock struct {
	ID     string
	Uptime time.Duration
}

// ReadClock wraps errors.ErrUnsupported on a platform other than Linux and macOS.
func ReadClock() (Clock, error) {
	id, err := ReadID()
	if err != nil {
		return Clock{}, err
	}
	uptime, err := readUptime()
	return Clock{id, uptime}, err
}
