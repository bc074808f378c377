//go:build faults && linux

package faults

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncFault delays each fsync and fdatasync, and then fails it with errno unless that is 0.
type syncFault struct {
	delay time.Duration
	errno syscall.Errno
	// repaired is closed to end all pending delays.
	repaired chan struct{}
}

// syncInterceptor injects a syncFault into an unmodified gateway binary, through seccomp user notification.
type syncInterceptor struct {
	fault atomic.Pointer[syncFault]
}

// seccompNotification is struct seccomp_notif.
type seccompNotification struct {
	id uint64
	_  [72]byte
}

// seccompResponse is struct seccomp_notif_resp.
type seccompResponse struct {
	id           uint64
	_            int64
	negatedErrno int32
	flags        uint32
}

// installFilter intercepts the sync calls of the calling thread and of the process that it forks.
func (interceptor *syncInterceptor) installFilter() error {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // Offset 0 is the system call number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("install seccomp filter: %w", errno)
	}
	go interceptor.serveNotifications(listener)
	return nil
}

// serveNotifications returns when the filtered process has exited.
func (interceptor *syncInterceptor) serveNotifications(listener uintptr) {
	var responses sync.WaitGroup
	defer unix.Close(int(listener))
	defer responses.Wait()
	for {
		descriptors := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(descriptors, -1); errors.Is(err, unix.EINTR) {
			continue
		}
		if descriptors[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
			return
		}
		if descriptors[0].Revents&unix.POLLIN == 0 {
			continue // A signal during the poll appears as POLLERR. Closing the listener would fail every later sync.
		}
		// Both ioctls fail only if the calling thread was interrupted or killed, and it then needs no response.
		var notification seccompNotification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&notification))); errno != 0 {
			continue
		}
		responses.Go(func() {
			response := interceptor.applyFault(notification)
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, listener, unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&response)))
		})
	}
}

func (interceptor *syncInterceptor) applyFault(notification seccompNotification) seccompResponse {
	if fault := interceptor.fault.Load(); fault != nil {
		select {
		case <-time.After(fault.delay):
		case <-fault.repaired:
		}
		if fault.errno != 0 {
			return seccompResponse{id: notification.id, negatedErrno: -int32(fault.errno)}
		}
	}
	return seccompResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
}
