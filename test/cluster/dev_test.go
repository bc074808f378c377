package cluster

import (
	"bufio"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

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
