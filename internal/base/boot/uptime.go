//go:build linux || darwin

package boot

import (
	"time"

	"golang.org/x/sys/unix"
)

func readUptime() (time.Duration, error) {
	var uptime unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &uptime)
	return time.Duration(uptime.Nano()), err
}
