package devcluster

import (
	"os/exec"
	"syscall"
)

// startChild starts command in its own process group, so that only the parent
// receives Ctrl-C. The kernel kills the child when the calling thread ends.
func startChild(command *exec.Cmd) (waitForExit func() error, err error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return command.Wait, command.Start()
}
