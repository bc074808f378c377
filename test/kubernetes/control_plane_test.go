//go:build external && linux

// Package kubernetes tests the Helm chart and the Kubernetes sources against a real control plane.
// .ci/steps/50-kubernetes runs it in a network namespace whose loopback interface has 192.0.2.0/24, and whose bridge
// "pods" has 203.0.113.1/24, so the ports are fixed.
package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

const (
	apiServerURL = "https://127.0.0.1"
	adminToken   = "token-of-the-test"
	// waitTimeout only bounds a failing test.
	waitTimeout = 3 * time.Minute
)

// controlPlane is etcd, kube-apiserver and some controllers.
type controlPlane struct {
	t         *testing.T
	directory string
	// certificate is the file of a self-signed certificate, whose key is key.pem.
	certificate   string
	client        *http.Client
	stopAPIServer func()
	// adminKubeconfig has every right.
	adminKubeconfig string
}

func startControlPlane(t *testing.T, controllers string) *controlPlane {
	if os.Getenv("CONTROL_PLANE_DIRECTORY") == "" {
		t.Skip("run .ci/steps/50-kubernetes")
	}
	plane := &controlPlane{t: t, directory: t.TempDir()}
	plane.certificate = filepath.Join(plane.directory, "certificate.pem")
	runScript(t, plane.directory, nil, `openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=kubernetes -keyout key.pem \
		-out certificate.pem -addext subjectAltName=IP:127.0.0.1,DNS:kubernetes.default.svc`)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(plane.readFile(plane.certificate)))
	plane.client = &http.Client{
		Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}},
	}
	plane.startProcess("etcd", "--data-dir=etcd", "--listen-peer-urls=http://127.0.0.1:2380",
		"--listen-client-urls=http://127.0.0.1:2379", "--advertise-client-urls=http://127.0.0.1:2379")
	plane.startAPIServer()
	plane.adminKubeconfig = plane.writeKubeconfig("admin", adminToken)
	plane.startProcess("kube-controller-manager", "--controllers="+controllers, "--leader-elect=false", "--secure-port=0",
		"--kubeconfig="+plane.adminKubeconfig, "--root-ca-file="+plane.certificate, "--kube-api-qps=500")
	return plane
}

// runScript ends the test unless script succeeds, and returns its standard output. It finds helm and kubectl.
func runScript(t *testing.T, directory string, variables []string, script string) string {
	t.Helper()
	output, err := executeScript(t.Context(), directory, variables, script)
	testutil.RequireNoError(t, err)
	return output
}

func executeScript(ctx context.Context, directory string, variables []string, script string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	var errorOutput strings.Builder
	command.Dir, command.Stderr, command.WaitDelay = directory, &errorOutput, time.Second
	command.Env = append([]string{
		"HOME=" + directory, "PATH=" + os.Getenv("CONTROL_PLANE_DIRECTORY") + ":" + os.Getenv("PATH"),
	}, variables...)
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", script, err, output, errorOutput.String())
	}
	return string(output), err
}

// requestToken returns a token of a service account.
func (plane *controlPlane) requestToken(namespace, account string) (string, error) {
	answer, err := plane.sendCall(http.MethodPost, "/api/v1/namespaces/"+namespace+"/serviceaccounts/"+account+"/token",
		`{apiVersion: authentication.k8s.io/v1, kind: TokenRequest}`)
	return gjson.Get(answer, "status.token").Str, err
}

func (plane *controlPlane) readFile(path string) string {
	content, err := os.ReadFile(path)
	testutil.RequireNoError(plane.t, err)
	return string(content)
}

func (plane *controlPlane) writeFile(name, content string) (path string) {
	path = filepath.Join(plane.directory, name)
	testutil.RequireNoError(plane.t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(plane.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// writeKubeconfig also writes the files of the StatefulSet's projected volume.
func (plane *controlPlane) writeKubeconfig(name, token string) (path string) {
	plane.writeFile(name+"/token", token)
	plane.writeFile(name+"/namespace", "models")
	volume := filepath.Dir(plane.writeFile(name+"/ca.crt", plane.readFile(plane.certificate)))
	content := strings.NewReplacer("https://kubernetes.default.svc", apiServerURL, "/etc/lengthwise-kubernetes", volume).
		Replace(plane.readFile("../../deploy/helm/kubeconfig.yaml"))
	if !strings.Contains(content, "server: "+apiServerURL+"\n") {
		plane.t.Fatalf("expected the server %s in the kubeconfig %q", apiServerURL, content)
	}
	return plane.writeFile(name+".yaml", content)
}

// startProcess sets no parent-death signal, which follows the forking thread: devcluster ends threads of the test.
func (plane *controlPlane) startProcess(name string, arguments ...string) (stop func()) {
	output, err := os.CreateTemp(plane.directory, name)
	testutil.RequireNoError(plane.t, err)
	defer output.Close()
	command := exec.Command(filepath.Join(os.Getenv("CONTROL_PLANE_DIRECTORY"), name), arguments...)
	command.Dir, command.Env, command.Stdout, command.Stderr = plane.directory, []string{"GOMAXPROCS=4"}, output, output
	testutil.RequireNoError(plane.t, command.Start())
	stop = func() { _, _ = command.Process.Kill(), command.Wait() }
	plane.t.Cleanup(func() {
		if stop(); plane.t.Failed() {
			log := plane.readFile(output.Name())
			plane.t.Logf("output of %s ends with:\n%s", name, log[max(0, len(log)-1500):])
		}
	})
	return stop
}

func (plane *controlPlane) startAPIServer() {
	plane.stopAPIServer = plane.startProcess("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379",
		"--bind-address=0.0.0.0", "--secure-port=443", "--advertise-address=192.0.2.1", "--endpoint-reconciler-type=none",
		"--tls-cert-file="+plane.certificate, "--tls-private-key-file=key.pem",
		"--service-account-key-file=key.pem", "--service-account-signing-key-file=key.pem",
		"--service-account-issuer="+apiServerURL, "--service-cluster-ip-range=198.51.100.0/24",
		"--authorization-mode=RBAC", "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
		"--token-auth-file="+plane.writeFile("tokens.csv", adminToken+",admin,admin,system:masters\n"))
	waitUntil(plane.t, "the API server is ready", func() error {
		_, err := plane.sendCall(http.MethodGet, "/readyz", "")
		return err
	})
}

// sendCall takes YAML, or for a PATCH a JSON merge patch.
func (plane *controlPlane) sendCall(method, path, body string) (string, error) {
	call, err := http.NewRequest(method, apiServerURL+path, strings.NewReader(body))
	testutil.RequireNoError(plane.t, err)
	call.Header = http.Header{"Authorization": {"Bearer " + adminToken}, "Content-Type": {"application/yaml"}}
	if method == http.MethodPatch {
		call.Header.Set("Content-Type", "application/merge-patch+json")
	}
	response, err := plane.client.Do(call)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: status %d: %s", method, path, response.StatusCode, content)
	}
	return string(content), err
}

func (plane *controlPlane) sendObject(method, path, body string) string {
	plane.t.Helper()
	answer, err := plane.sendCall(method, path, body)
	testutil.RequireNoError(plane.t, err)
	return answer
}

// waitUntil reports the last error of check after waitTimeout.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Sleep(20 * time.Millisecond); time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s: %v", description, err)
		}
	}
}
