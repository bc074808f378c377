//go:build external && linux

package kubernetes

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	corev1 "k8s.io/api/core/v1"

	"lengthwise/internal/base/timing"
)

// standInArguments replaces the images that the test lacks by commands of the current one.
var standInArguments = map[string][]string{
	"vllm/vllm-openai:latest": {
		"sim-server", "--engine=vllm", "--model=my-model", "--bind=0.0.0.0", "--port=8000", "--time-scale=2",
	},
	"registry.example.com/my-application:v1.0.0": {"sim-server"},
}

// probeClient verifies no certificate, like a kubelet's.
var probeClient = &http.Client{
	Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true},
}

// container is the process of an image, in its own mount namespace.
type container struct {
	*sandbox
	spec    corev1.Container
	process *exec.Cmd
	logPath string
	// exitError is set once exited is closed.
	exited    chan struct{}
	exitError error
}

func (sandbox *sandbox) startContainer(spec corev1.Container) (*container, error) {
	if arguments, isStandIn := standInArguments[spec.Image]; isStandIn {
		spec.Image, spec.Args = currentImage, arguments
	}
	image, isKnown := sandbox.images[spec.Image]
	if !isKnown {
		return nil, fmt.Errorf("unknown image %q", spec.Image)
	}
	variables, err := sandbox.resolveVariables(spec)
	if err != nil {
		return nil, err
	}
	started := &container{sandbox: sandbox, spec: spec, exited: make(chan struct{})}
	started.logPath = filepath.Join(sandbox.directory, spec.Name+".log")
	command, environment := slices.Concat(image.config.Entrypoint, spec.Args), slices.Clone(image.config.Env)
	for name, value := range variables {
		environment = append(environment, name+"="+value)
		for index := range command {
			command[index] = strings.ReplaceAll(command[index], "$("+name+")", value)
		}
	}
	started.process = exec.Command("nsenter", slices.Concat(
		[]string{"--target", strconv.Itoa(sandbox.pause.Process.Pid), "--net", "--uts", "unshare", "--mount"},
		[]string{"bash", "-ec", started.buildEntryScript(image), "bash"}, command)...)
	started.process.Env = slices.Concat(environment, []string{"PATH=" + os.Getenv("PATH")})
	log, err := os.Create(started.logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	started.process.Stdout, started.process.Stderr = log, log
	if err := started.process.Start(); err != nil {
		return nil, err
	}
	go func() {
		started.exitError = started.process.Wait()
		close(started.exited)
	}()
	return started, nil
}

// buildEntryScript mounts the volumes, and runs its arguments as the image's user. It leaves the PID for `kubectl exec`.
func (container *container) buildEntryScript(image image) string {
	user, group, _ := strings.Cut(image.config.User, ":")
	script := fmt.Sprintf(`umask 022; cd %[1]q; mkdir -p proc etc; touch etc/resolv.conf; mount --bind . .; cd %[1]q
		mount -t proc proc proc; mount --bind %[2]q/resolv.conf etc/resolv.conf; echo $$ >%[2]q/pid`+"\n",
		image.root, container.directory)
	for _, mount := range container.spec.VolumeMounts {
		script += fmt.Sprintf("mkdir -p %[1]q; mount --bind -o %[2]s %[3]q %[1]q\n",
			"."+mount.MountPath, map[bool]string{true: "ro", false: "rw"}[mount.ReadOnly], container.getVolumePath(mount.Name))
	}
	return script + fmt.Sprintf(`mount -o remount,bind,ro %[1]q
		exec unshare --root %[1]q --setgid %s --setuid %s "$@"`, image.root, group, user)
}

func (container *container) hasExited() bool {
	select {
	case <-container.exited:
		return true
	default:
		return false
	}
}

func (container *container) describeExit() error {
	return fmt.Errorf("container %s exited: %w: %s", container.spec.Name, container.exitError, readLogEnd(container.logPath))
}

func readLogEnd(path string) []byte {
	log, _ := os.ReadFile(path)
	return log[max(0, len(log)-1500):]
}

func (container *container) kill() {
	_ = container.process.Process.Kill() // It may have exited.
	<-container.exited
}

func (container *container) sendGet(ctx context.Context, action *corev1.HTTPGetAction) error {
	port := action.Port.IntVal
	for _, named := range container.spec.Ports {
		if named.Name == action.Port.StrVal {
			port = named.ContainerPort
		}
	}
	url := fmt.Sprintf("%s://%s:%d%s", action.Scheme, container.getAddress(), port, action.Path)
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := probeClient.Do(call)
	if err != nil {
		return err
	}
	if response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d", url, response.StatusCode)
	}
	return nil
}

// checkReadiness requires all HTTP probes to pass, because no other check would notice a wrong liveness probe.
func (container *container) checkReadiness(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	spec := container.spec
	return !slices.ContainsFunc([]*corev1.Probe{spec.ReadinessProbe, spec.StartupProbe, spec.LivenessProbe},
		func(probe *corev1.Probe) bool {
			return probe != nil && probe.HTTPGet != nil && container.sendGet(ctx, probe.HTTPGet) != nil
		})
}

// terminate runs the preStop hook, sends SIGTERM, and kills the container when ctx ends. Like a kubelet, it ignores a
// failed hook: an idle sidecar can exit before the call arrives.
func (container *container) terminate(ctx context.Context) error {
	defer container.kill()
	if hook := cmp.Or(container.spec.Lifecycle, &corev1.Lifecycle{}).PreStop; hook != nil && hook.Sleep != nil {
		timing.Sleep(ctx, time.Duration(hook.Sleep.Seconds)*time.Second)
	} else if hook != nil {
		_ = container.sendGet(ctx, hook.HTTPGet)
	}
	_ = container.process.Process.Signal(syscall.SIGTERM) // It may have exited.
	select {
	case <-container.exited:
		if status := container.process.ProcessState; status.Exited() && !status.Success() {
			return container.describeExit()
		}
	case <-ctx.Done():
	}
	return nil
}
