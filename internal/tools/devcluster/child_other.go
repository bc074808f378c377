//go:build !linux

package devcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"syscall"
)

// startChild starts command in its own process group, so that only the parent
// receives Ctrl-C. There is no parent-death signal here, so a shell kills the
// child if its pipe from the parent closes before a line arrives.
func startChild(command *exec.Cmd) (waitForExit func() error, err error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		return nil, err
	}
	watchdog := exec.Command("/bin/sh", "-c", fmt.Sprintf("read line || kill -KILL %d", command.Process.Pid))
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err == nil {
		err = watchdog.Start()
	}
	if err != nil {
		return nil, errors.Join(err, command.Process.Kill(), command.Wait())
	}
	return func() error {
		exitError := command.Wait()
		_, writeError := fmt.Fprintln(pipe)
		return errors.Join(exitError, writeError, watchdog.Wait())
	}, nil
}
