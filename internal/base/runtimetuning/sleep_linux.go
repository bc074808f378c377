package runtimetuning

import (
	"syscall"
	"time"
	"unsafe"
)

const (
	canHoldProcessor = true
	// maxSleepDuration bounds a collection's wait for the sleeping thread if preemption signals are disabled.
	maxSleepDuration = 20 * time.Millisecond
)

// sleepOnProcessor sleeps without telling the Go scheduler. A preemption signal ends the sleep.
func sleepOnProcessor() {
	duration := syscall.NsecToTimespec(maxSleepDuration.Nanoseconds())
	_, _, _ = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&duration)), 0, 0)
}
