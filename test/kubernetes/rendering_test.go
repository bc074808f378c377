//go:build external && linux

package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"sigs.k8s.io/yaml"

	"lengthwise/internal/testing/testutil"
)

// renderedChart holds the pod templates by the kind of their controller, the one of the sidecar's patch, and the
// network policies.
type renderedChart struct {
	podByKind map[string]corev1.PodTemplateSpec
	serverPod corev1.PodTemplateSpec
	policies  []networkingv1.NetworkPolicySpec
}

func renderChart(t *testing.T) renderedChart {
	if os.Getenv("CONTROL_PLANE_DIRECTORY") == "" {
		t.Skip("run .ci/steps/50-kubernetes")
	}
	output := runScript(t, t.TempDir(), nil, fmt.Sprintf(`helm template gateway %q --set image.repository=unused \
		--set 'frontends.enabled=true,config.pools[0].model=unused,config.pools[0].sources[0].deployment.name=vllm'`, requireValue(filepath.Abs("../../deploy/helm"))(t)))
	chart := renderedChart{podByKind: map[string]corev1.PodTemplateSpec{}}
	for document := range strings.SplitSeq(output, "\n---\n") {
		var object struct {
			Kind string
			Data struct{ Patch string }
			Spec struct {
				Template *corev1.PodTemplateSpec
				networkingv1.NetworkPolicySpec
			}
		}
		testutil.RequireNoError(t, yaml.Unmarshal([]byte(document), &object))
		switch {
		case object.Data.Patch != "":
			testutil.RequireNoError(t, yaml.Unmarshal([]byte(object.Data.Patch), &object))
			chart.serverPod = *object.Spec.Template
		case object.Spec.Template != nil:
			chart.podByKind[object.Kind] = *object.Spec.Template
		case object.Kind == "NetworkPolicy":
			chart.policies = append(chart.policies, object.Spec.NetworkPolicySpec)
		}
	}
	return chart
}

// admitsConnection evaluates the policies for a source pod in the chart's namespace.
func (chart renderedChart) admitsConnection(source, destination labels.Set, port int32) bool {
	selectsPod := func(selector *metav1.LabelSelector, pod labels.Set) bool {
		return selector != nil && labels.SelectorFromSet(selector.MatchLabels).Matches(pod)
	}
	isIsolated := false
	for _, policy := range chart.policies {
		if !selectsPod(&policy.PodSelector, destination) {
			continue
		}
		isIsolated = true
		for _, rule := range policy.Ingress {
			hasPort := len(rule.Ports) == 0 || slices.ContainsFunc(rule.Ports,
				func(listed networkingv1.NetworkPolicyPort) bool { return listed.Port.IntVal == port })
			hasSource := len(rule.From) == 0 || slices.ContainsFunc(rule.From,
				func(peer networkingv1.NetworkPolicyPeer) bool { return selectsPod(peer.PodSelector, source) })
			if hasPort && hasSource {
				return true
			}
		}
	}
	return !isIsolated
}

// TestChart cannot show this, because its network enforces no policy.
func TestNetworkPoliciesAdmitOnlyThePodsThatNeedAPort(t *testing.T) {
	chart := renderChart(t)
	actual := map[string][]string{}
	for kind, pod := range chart.podByKind {
		for _, port := range pod.Spec.Containers[0].Ports {
			for _, source := range []string{"StatefulSet", "Deployment", "Job", "other"} {
				if chart.admitsConnection(chart.podByKind[source].Labels, pod.Labels, port.ContainerPort) {
					actual[kind+" "+port.Name] = append(actual[kind+" "+port.Name], source)
				}
			}
		}
	}
	testutil.ExpectEqual(t, "sources of each port", fmt.Sprint(map[string]string{
		"StatefulSet client": "[StatefulSet Deployment Job other]", "StatefulSet peer": "[StatefulSet Deployment]",
		"StatefulSet admin": "[StatefulSet Job]", "Deployment client": "[StatefulSet Deployment Job other]",
	}), fmt.Sprint(actual))
}

func TestNetworkPoliciesAdmitOnlyReplicasToServers(t *testing.T) {
	chart := renderChart(t)
	var actual []string
	for _, port := range []int32{7100, 7101, 8000} {
		for _, source := range []string{"StatefulSet", "Deployment", "Job", "other"} {
			if chart.admitsConnection(chart.podByKind[source].Labels, chart.serverPod.Labels, port) {
				actual = append(actual, fmt.Sprint(source, " to ", port))
			}
		}
	}
	testutil.ExpectEqual(t, "admitted connections", "[StatefulSet to 7100]", fmt.Sprint(actual))
}

// The other keys of the Secret would give a front end full control of the cluster.
func TestFrontendsImportNoWholeSecret(t *testing.T) {
	testutil.ExpectEqual(t, "envFrom count", 0, len(renderChart(t).podByKind["Deployment"].Spec.Containers[0].EnvFrom))
}
