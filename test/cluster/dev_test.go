package cluster

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

var curlPattern = regexp.MustCompile(`^curl .*(http://([^/]+)\S+) .* -d '(.*)'$`)

// startDevCommand returns the process and the submatches of curlPattern in its output.
func startDevCommand(t *testing.T) (*exec.Cmd, []string) {
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), binary, "dev", "--servers", "2", "--time-scale", "30", "--random-ports")
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), os.Stderr
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if match := curlPattern.FindStringSubmatch(lines.Text()); match != nil {
			return command, match
		}
	}
	t.Fatalf("lengthwise dev printed no curl line: %v", command.Wait())
	return nil, nil
}

func TestDevCommandServesItsCurlLineAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			command, match := startDevCommand(t)
			url, address, body := match[1], match[2], match[3]
			s := &stream{t: t, lastEventID: -1}
			s.attachResponse(sendRequest(t, http.MethodPost, url, body, nil))
			s.requireFinish("stop")
			testutil.ExpectEqual(t, "has at least 20 words", true, len(strings.Fields(s.text)) >= 20)

			testutil.RequireNoError(t, command.Process.Signal(signal))
			testutil.ExpectEqual(t, "exit status is 0", signal == syscall.SIGTERM, command.Wait() == nil)
			testutil.WaitUntil(t, "the gateway's port is closed", func() bool {
				connection, err := net.Dial("tcp", address)
				return err != nil || connection.Close() != nil
			})
		})
	}
}

func TestDevCommandReportsExitOfReplica(t *testing.T) {
	t.Parallel()
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binary, "dev", "--servers", "1", "--random-ports")
	output, err := command.StdoutPipe()
	testutil.RequireNoError(t, err)
	command.Env, command.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), command.Stdout
	testutil.RequireNoError(t, command.Start())
	isReported := false
	for lines := bufio.NewScanner(output); !isReported && lines.Scan(); {
		if fields := strings.Fields(lines.Text()); len(fields) == 4 && fields[0] == "gw2" {
			pid, err := strconv.Atoi(fields[3])
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
		}
		isReported = strings.HasPrefix(lines.Text(), "gw2 has exited (signal: killed)")
	}
	testutil.ExpectEqual(t, "exit of gw2 is reported", true, isReported)
	testutil.RequireNoError(t, command.Process.Signal(syscall.SIGTERM))
	testutil.RequireNoError(t, command.Wait())
}
