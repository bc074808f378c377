package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

const logTailBytes = 4096

// Process is a restartable child process. Its output is appended to LogPath.
// Calls of Start must not overlap; all other methods are safe for concurrent use.
type Process struct {
	Name    string
	LogPath string

	arguments     []string
	environment   []string
	prepareThread func() error
	current       atomic.Pointer[execution]
}

// execution is one run of a Process.
type execution struct {
	command *exec.Cmd
	exited  chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

// Start starts the process, unless it is running. It does not wait for readiness.
func (p *Process) Start() error { return p.StartWith(nil, nil) }

// SetBinary selects the executable of later starts. It must not overlap a call of Start.
func (p *Process) SetBinary(path string) { p.arguments[0] = path }

// StartWith is Start with further arguments and NAME=value pairs, for this start only.
func (p *Process) StartWith(arguments, environment []string) error {
	if p.IsRunning() {
		return nil
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()
	run := &execution{command: exec.Command(p.arguments[0], slices.Concat(p.arguments[1:], arguments)...), exited: make(chan struct{})}
	run.command.Env, run.command.Stdout, run.command.Stderr = slices.Concat(p.environment, environment), logFile, logFile
	started := make(chan error)
	go p.superviseExecution(run, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.current.Store(run)
	return nil
}

func (p *Process) superviseExecution(run *execution, started chan<- error) {
	// Linux ties the parent-death signal to the forking thread, so that thread must outlive
	// the child. It is never unlocked, so the runtime discards the changes of prepareThread.
	runtime.LockOSThread()
	if p.prepareThread != nil {
		if err := p.prepareThread(); err != nil {
			started <- err
			return
		}
	}
	waitForExit, err := startChild(run.command)
	if started <- err; err == nil {
		run.exitError = waitForExit()
		close(run.exited)
	}
}

// IsRunning reports whether the process has started and not exited. A paused process is running.
func (p *Process) IsRunning() bool {
	run := p.current.Load()
	if run == nil {
		return false
	}
	select {
	case <-run.exited:
		return false
	default:
		return true
	}
}

// WaitForExit returns the description of the latest start's exit, or false if ctx ends first.
func (p *Process) WaitForExit(ctx context.Context) (description string, hasExited bool) {
	run := p.current.Load()
	select {
	case <-run.exited:
		return cmp.Or(run.exitError, errors.New("exit status 0")).Error(), true
	case <-ctx.Done():
		return "", false
	}
}

// GetPID returns the process ID of the latest start.
func (p *Process) GetPID() int { return p.current.Load().command.Process.Pid }

// SendSignal does nothing if the process is not running.
func (p *Process) SendSignal(signal syscall.Signal) {
	if run := p.current.Load(); run != nil {
		_ = run.command.Process.Signal(signal) // It fails only if the process has exited.
	}
}

// Pause sends SIGSTOP.
func (p *Process) Pause() { p.SendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() { p.SendSignal(syscall.SIGCONT) }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	if run := p.current.Load(); run != nil {
		_ = run.command.Process.Kill() // It fails only if the process has exited.
		<-run.exited
	}
}

// Terminate sends SIGTERM, and SIGKILL after timeout. It returns nil if the exit status is 0.
func (p *Process) Terminate(timeout time.Duration) error {
	run := p.current.Load()
	if run == nil {
		return nil
	}
	p.SendSignal(syscall.SIGTERM)
	p.Resume()
	select {
	case <-run.exited:
	case <-time.After(timeout):
		p.Kill()
	}
	if run.exitError != nil {
		return fmt.Errorf("terminate %s with timeout=%s: %w", p.Name, timeout, run.exitError)
	}
	return nil
}

// ReadLogTail returns the end of the process's output, or the reason why it is unreadable.
func (p *Process) ReadLogTail() string {
	output, err := os.ReadFile(p.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(output[max(0, len(output)-logTailBytes):])
}
