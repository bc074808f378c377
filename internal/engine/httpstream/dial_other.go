//go:build !linux

package httpstream

import (
	"syscall"
	"time"
)

func buildTimeoutControl(time.Duration) func(string, string, syscall.RawConn) error { return nil }
