package kubernetes

import (
	"fmt"
	"strings"
	"testing"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	"k8s.io/apimachinery/pkg/labels"
)

func findFlag(container corev1.Container, name string) string {
	for _, argument := range container.Args {
		if value, isFound := strings.CutPrefix(argument, name+"="); isFound {
			return value
		}
	}
	return ""
}

func TestSidecarExampleIsConsistent(t *testing.T) {
	var pod corev1.PodTemplateSpec
	var service corev1.ServiceSpec
	var policy networkingv1.NetworkPolicySpec
	for _, object := range renderObjects(t, "../../deploy/kubernetes-vllm") {
		switch object := object.(type) {
		case *appsv1.Deployment:
			pod = object.Spec.Template
		case *corev1.Service:
			service = object.Spec
		case *networkingv1.NetworkPolicy:
			policy = object.Spec
		}
	}
	sidecar, engine := pod.Spec.Containers[0], pod.Spec.Containers[1]
	expectEqual(
		t,
		"--engine",
		"http://"+findFlag(engine, "--host")+":"+findFlag(engine, "--port"),
		findFlag(sidecar, "--engine"),
	)
	expectEqual(t, "--listen", fmt.Sprintf("0.0.0.0:%d", service.Ports[0].Port), findFlag(sidecar, "--listen"))
	expectEqual(t, "allowed port", service.Ports[0].Port, policy.Ingress[0].Ports[0].Port.IntVal)
	expectEqual(t, "clusterIP", corev1.ClusterIPNone, service.ClusterIP)
	expectEqual(t, "selector", labels.Set(pod.Labels).String(), labels.Set(service.Selector).String())
	expectEqual(t, "allowed clients", labels.Set(loadManifests(t).statefulSet.Spec.Template.Labels).String(),
		labels.Set(policy.Ingress[0].From[0].PodSelector.MatchLabels).String())
	grace, err := time.ParseDuration(findFlag(sidecar, "--shutdown-grace"))
	requireNoError(t, err)
	expectEqual(
		t,
		"termination grace exceeds --shutdown-grace",
		true,
		*pod.Spec.TerminationGracePeriodSeconds > int64(grace.Seconds()),
	)
}
