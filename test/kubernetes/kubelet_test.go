//go:build external && linux

package kubernetes

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"lengthwise/internal/base/timing"
)

const syncInterval = 200 * time.Millisecond

// kubelet runs the scheduled pods of all nodes, each in its own network namespace. It fails the test if a container
// exits with an error before its pod is deleted, and so restarts none.
type kubelet struct {
	plane *controlPlane
	// directory has the volumes, the logs, and under NAMESPACE/POD the links for `kubectl exec`.
	directory string
	// images maps the references of a pod to their images.
	images map[string]image
}

// sandbox is a pod on its node.
type sandbox struct {
	*kubelet
	pod       *corev1.Pod
	directory string
	number    int
	// pause is the process that holds the pod's namespaces.
	pause *exec.Cmd
	// latest is the pod as the API server last listed it.
	latest atomic.Pointer[corev1.Pod]
}

func startKubelet(plane *controlPlane, images map[string]image) *kubelet {
	started := &kubelet{plane: plane, directory: plane.t.TempDir(), images: images}
	var workers sync.WaitGroup
	plane.t.Cleanup(workers.Wait)
	sandboxes := map[types.UID]*sandbox{}
	workers.Go(func() {
		timing.RunPeriodically(plane.t.Context(), syncInterval, func() {
			var list corev1.PodList
			_ = plane.getObject("/api/v1/pods?fieldSelector=spec.nodeName!=", &list) // The next call lists them.
			for _, pod := range list.Items {
				if known := sandboxes[pod.UID]; known != nil {
					known.latest.Store(&pod)
					continue
				}
				added := &sandbox{kubelet: started, pod: &pod, number: 2 + len(sandboxes)}
				added.latest.Store(&pod)
				added.directory, sandboxes[pod.UID] = filepath.Join(started.directory, string(pod.UID)), added
				workers.Go(func() {
					if err := added.runPod(plane.t.Context()); err != nil && plane.t.Context().Err() == nil {
						plane.t.Errorf("pod %s/%s: %v", pod.Namespace, pod.Name, err)
					}
				})
			}
		})
	})
	return started
}

func (plane *controlPlane) getObject(path string, object any) error {
	answer, err := plane.sendCall(http.MethodGet, path, "")
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(answer), object)
}

func (sandbox *sandbox) getAddress() string { return "203.0.113." + strconv.Itoa(sandbox.number) }

func (sandbox *sandbox) formatPath(resource, name string) string {
	return "/api/v1/namespaces/" + sandbox.pod.Namespace + "/" + resource + "/" + name
}

func (sandbox *sandbox) runPod(ctx context.Context) error {
	sandbox.pause = exec.Command("sleep", "infinity")
	sandbox.pause.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWUTS}
	if err := errors.Join(os.Mkdir(sandbox.directory, 0o755), sandbox.pause.Start()); err != nil {
		return err
	}
	defer func() { _, _ = sandbox.pause.Process.Kill(), sandbox.pause.Wait() }()
	defer sandbox.unmountVolumes()
	if err := errors.Join(sandbox.connectNetwork(ctx), sandbox.createVolumes()); err != nil {
		return err
	}
	var containers []*container
	for _, spec := range slices.Concat(sandbox.pod.Spec.InitContainers, sandbox.pod.Spec.Containers) {
		started, err := sandbox.startContainer(spec)
		if err != nil {
			return fmt.Errorf("start container %s: %w", spec.Name, err)
		}
		defer started.kill()
		containers = append(containers, started)
	}
	if err := sandbox.reportStatusUntilDeletion(ctx, containers); err != nil {
		return err
	}
	return sandbox.terminatePod(ctx, containers)
}

func (sandbox *sandbox) connectNetwork(ctx context.Context) error {
	_, err := executeScript(ctx, sandbox.directory, []string{
		"PID=" + strconv.Itoa(sandbox.pause.Process.Pid), "NUMBER=" + strconv.Itoa(sandbox.number), "BRIDGE=" + bridgeAddress,
		"ADDRESS=" + sandbox.getAddress(), "POD=" + sandbox.pod.Name, "NAMESPACE=" + sandbox.pod.Namespace,
	}, `ip link add name "pod$NUMBER" master pods up type veth peer name eth0 netns "$PID"
		nsenter --target "$PID" --net --uts sh -ec 'echo "$POD" >/proc/sys/kernel/hostname
			ip link set lo up; ip address add "$ADDRESS/24" dev eth0; ip link set eth0 up'
		printf 'nameserver %s\nsearch %s.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n' \
			"$BRIDGE" "$NAMESPACE" >resolv.conf
		chmod 644 resolv.conf; mkdir -p "../$NAMESPACE"; ln -sfn "$PWD" "../$NAMESPACE/$POD"`)
	return err
}

func (sandbox *sandbox) reportStatusUntilDeletion(ctx context.Context, containers []*container) error {
	for reported := ""; sandbox.latest.Load().DeletionTimestamp == nil; {
		phase, readiness := corev1.PodRunning, corev1.ConditionTrue
		for _, running := range containers {
			switch {
			case !running.hasExited():
			case running.exitError == nil && sandbox.pod.Spec.RestartPolicy == corev1.RestartPolicyNever:
				phase = corev1.PodSucceeded
			default:
				return running.describeExit()
			}
			if running.hasExited() || !running.checkReadiness(ctx) {
				readiness = corev1.ConditionFalse
			}
		}
		if status := string(phase) + string(readiness); status != reported {
			reported = status
			patch, _ := json.Marshal(map[string]any{"status": corev1.PodStatus{
				Phase: phase, PodIP: sandbox.getAddress(),
				Conditions: []corev1.PodCondition{{Type: corev1.PodReady, Status: readiness, LastTransitionTime: metav1.Now()}},
			}})
			path := sandbox.formatPath("pods", sandbox.pod.Name) + "/status"
			if _, err := sandbox.plane.sendCall(http.MethodPatch, path, string(patch)); err != nil {
				return err
			}
		}
		if !timing.Sleep(ctx, syncInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// terminatePod stops all containers at once, and kills them after the grace period.
func (sandbox *sandbox) terminatePod(ctx context.Context, containers []*container) error {
	graceSeconds := *sandbox.latest.Load().DeletionGracePeriodSeconds
	ctx, cancel := context.WithTimeout(ctx, time.Duration(graceSeconds)*time.Second)
	defer cancel()
	var terminations sync.WaitGroup
	errs := make([]error, len(containers))
	for index, running := range containers {
		terminations.Go(func() { errs[index] = running.terminate(ctx) })
	}
	terminations.Wait()
	_, err := sandbox.plane.sendCall(http.MethodDelete, sandbox.formatPath("pods", sandbox.pod.Name)+"?gracePeriodSeconds=0", "")
	return errors.Join(append(errs, err)...)
}
