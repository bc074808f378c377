//go:build external && linux

package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// shellPrelude replaces `kubectl exec`, for which the API server would call a kubelet. curl_in calls from a pod's network.
const shellPrelude = `
kubectl() {
	[[ $1 == exec ]] || { command kubectl "$@"; return; }
	[[ $2 != -i ]] || shift
	local pid variables
	pid=$(cat "$PODS/$2/pid")
	mapfile -d '' variables <"/proc/$pid/environ"
	env -i "${variables[@]}" nsenter --target "$pid" --net --uts --mount --root --wd --setuid 65532 --setgid 65532 \
		"/usr/local/bin/$4" "${@:5}"
}
curl_in() {
	nsenter --target "$(cat "$PODS/$1/pid")" --net unshare --mount \
		sh -ec 'mount --bind "$0" /etc/resolv.conf; exec curl --silent --show-error --fail-with-body "$@"' \
		"$PODS/$1/resolv.conf" --cacert tls.crt --oauth2-bearer "$(sed -n 's/^LENGTHWISE_API_KEYS=app://p' secrets.env)" "${@:2}"
}
`

// installation is a user's working directory, with the chart and a kubeconfig for a new namespace.
type installation struct {
	t         *testing.T
	node      *kubelet
	directory string
	variables []string
}

func newInstallation(t *testing.T, node *kubelet, namespace string) *installation {
	pods := filepath.Join(node.directory, namespace)
	created := &installation{t: t, node: node, directory: t.TempDir()}
	created.variables = []string{"KUBECONFIG=" + filepath.Join(created.directory, "kubeconfig"), "PODS=" + pods}
	created.run(fmt.Sprintf(`ln -s %q deploy; cp %q kubeconfig; kubectl create namespace %[3]s
		kubectl config set-context --current --namespace %[3]s`,
		requireValue(filepath.Abs("../../deploy"))(t), node.plane.adminKubeconfig, namespace))
	t.Cleanup(func() {
		if t.Failed() {
			paths, _ := filepath.Glob(filepath.Join(pods, "*", "*.log"))
			for _, path := range paths {
				t.Logf("%s ends with:\n%s", strings.TrimPrefix(path, pods), readLogEnd(path))
			}
		}
	})
	created.run(readManualBlock(t, "### 1. Create the secrets"))
	return created
}

// readManualBlock returns the first code block after heading in docs/kubernetes.md.
func readManualBlock(t *testing.T, heading string) string {
	_, section, isFound := strings.Cut(string(requireValue(os.ReadFile("../../docs/kubernetes.md"))(t)), "\n"+heading+"\n")
	if !isFound {
		t.Fatalf("expected the heading %q in docs/kubernetes.md", heading)
	}
	_, block, _ := strings.Cut(strings.Split(section, "```")[1], "\n")
	return block
}

func (installation *installation) run(script string) string {
	installation.t.Helper()
	output, err := installation.execute(script)
	testutil.RequireNoError(installation.t, err)
	return output
}

func (installation *installation) execute(script string) (string, error) {
	output, err := executeScript(installation.t.Context(), installation.directory, installation.variables, shellPrelude+script)
	if err != nil {
		err = fmt.Errorf("%s", strings.TrimPrefix(err.Error(), shellPrelude))
	}
	return strings.TrimSpace(output), err
}

// repeatUntilSuccess returns the output of the first successful run of script.
func (installation *installation) repeatUntilSuccess(script string) (output string) {
	installation.t.Helper()
	waitUntil(installation.t, "the script succeeds", func() (err error) {
		output, err = installation.execute(script + " || { sleep 0.2; exit 1; }")
		return err
	})
	return output
}

func (installation *installation) writeFile(name, content string) {
	testutil.RequireNoError(installation.t, os.WriteFile(filepath.Join(installation.directory, name), []byte(content), 0o600))
}

// createServers creates a copy of the example's Deployment with one pod.
func (installation *installation) createServers(name string) {
	installation.run(`sed 's/my-model-server/` + name + `/; s/replicas: 4/replicas: 1/' deploy/examples/vllm.yaml |
		kubectl apply -f -`)
}

// fetchReply sends a request with key from the network of a pod, and repeats it like a client until it succeeds.
func (installation *installation) fetchReply(pod, baseURL, key string) gjson.Result {
	installation.t.Helper()
	reply := gjson.Parse(installation.repeatUntilSuccess(fmt.Sprintf(`curl_in %s %s/v1/chat/completions \
		--header 'Idempotency-Key: %s' \
		--json '{"model": "my-model", "max_tokens": 5, "messages": [{"role": "user", "content": "Hello"}]}'`, pod, baseURL, key)))
	if reply.Get("choices.0.message.content").Str == "" {
		installation.t.Fatalf("expected a reply with content, actual %s", reply.Raw)
	}
	return reply
}
