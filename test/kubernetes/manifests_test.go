// Package kubernetes validates deploy/kubernetes without a cluster. It is a
// separate module, so that the product does not depend on the Kubernetes libraries.
package kubernetes

import (
	"fmt"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	policyv1 "k8s.io/api/policy/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer/json"
	"sigs.k8s.io/kustomize/api/krusty"
	"sigs.k8s.io/kustomize/kyaml/filesys"
	"sigs.k8s.io/yaml"
)

// gatewayConfig is the part of lengthwise.yaml that must agree with the manifests.
type gatewayConfig struct {
	Replicas      []replica
	ShutdownGrace metav1.Duration `json:"shutdown_grace"`
}

type replica struct{ Name, Listen, Peer, Admin string }

type manifests struct {
	statefulSet *appsv1.StatefulSet
	container   corev1.Container
	portByName  map[string]int32
	services    map[string]*corev1.Service
	// selectors holds the pod selector of every object that has one.
	selectors []labels.Set
	config    gatewayConfig
}

// renderObjects renders the kustomization in directory and decodes it, refusing unknown and duplicate fields.
func renderObjects(t *testing.T, directory string) (objects []runtime.Object) {
	resources, err := krusty.MakeKustomizer(krusty.MakeDefaultOptions()).Run(filesys.MakeFsOnDisk(), directory)
	requireNoError(t, err)
	scheme := runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(appsv1.AddToScheme, corev1.AddToScheme, networkingv1.AddToScheme, policyv1.AddToScheme)
	requireNoError(t, builder.AddToScheme(scheme))
	decoder := json.NewSerializerWithOptions(json.DefaultMetaFactory, scheme, scheme, json.SerializerOptions{Yaml: true, Strict: true})
	for _, resource := range resources.Resources() {
		object, err := runtime.Decode(decoder, []byte(resource.MustYaml()))
		requireNoError(t, err)
		objects = append(objects, object)
	}
	return objects
}

func loadManifests(t *testing.T) *manifests {
	m := &manifests{portByName: map[string]int32{}, services: map[string]*corev1.Service{}}
	for _, object := range renderObjects(t, "../../deploy/kubernetes") {
		requireNoError(t, m.addObject(object))
	}
	return m
}

func (m *manifests) addObject(object runtime.Object) error {
	switch object := object.(type) {
	case *appsv1.StatefulSet:
		m.statefulSet, m.container = object, object.Spec.Template.Spec.Containers[0]
		m.selectors = append(m.selectors, object.Spec.Selector.MatchLabels)
		for _, port := range m.container.Ports {
			m.portByName[port.Name] = port.ContainerPort
		}
	case *corev1.Service:
		m.services[object.Name] = object
		m.selectors = append(m.selectors, object.Spec.Selector)
	case *policyv1.PodDisruptionBudget:
		m.selectors = append(m.selectors, object.Spec.Selector.MatchLabels)
	case *networkingv1.NetworkPolicy:
		m.selectors = append(m.selectors, object.Spec.PodSelector.MatchLabels)
	case *corev1.ConfigMap:
		return yaml.Unmarshal([]byte(object.Data["lengthwise.yaml"]), &m.config)
	}
	return nil
}

func TestPodsStartAndResolveBeforeTheyAreReady(t *testing.T) {
	m := loadManifests(t)
	peers := m.services[m.statefulSet.Spec.ServiceName]
	if peers == nil {
		t.Fatalf("serviceName=%q, expected the name of a Service", m.statefulSet.Spec.ServiceName)
	}
	expectEqual(t, "podManagementPolicy", appsv1.ParallelPodManagement, m.statefulSet.Spec.PodManagementPolicy)
	expectEqual(t, "clusterIP", corev1.ClusterIPNone, peers.Spec.ClusterIP)
	expectEqual(t, "publishNotReadyAddresses", true, peers.Spec.PublishNotReadyAddresses)
	expectEqual(t, "startup probe", "/healthz", m.container.StartupProbe.HTTPGet.Path)
	expectEqual(t, "liveness probe", "/healthz", m.container.LivenessProbe.HTTPGet.Path)
}

func TestConfigListsEveryPod(t *testing.T) {
	m := loadManifests(t)
	expectEqual(t, "replica count", int(*m.statefulSet.Spec.Replicas), len(m.config.Replicas))
	for index, actual := range m.config.Replicas {
		name := fmt.Sprintf("%s-%d", m.statefulSet.Name, index)
		formatAddress := func(portName string) string {
			return fmt.Sprintf("%s.%s:%d", name, m.statefulSet.Spec.ServiceName, m.portByName[portName])
		}
		expectEqual(t, "replica", replica{name, formatAddress("client"), formatAddress("peer"), formatAddress("admin")}, actual)
	}
}

func TestSelectorsAndPortsMatchThePods(t *testing.T) {
	m := loadManifests(t)
	for _, selector := range m.selectors {
		expectEqual(t, "selector", labels.Set(m.statefulSet.Spec.Template.Labels).String(), selector.String())
	}
	for name, service := range m.services {
		for _, port := range service.Spec.Ports {
			expectEqual(t, name+" port "+port.Name, m.portByName[port.TargetPort.StrVal], port.Port)
		}
	}
}

func TestTerminationGraceCoversShutdown(t *testing.T) {
	m := loadManifests(t)
	shutdownSeconds := m.container.Lifecycle.PreStop.Sleep.Seconds + int64(m.config.ShutdownGrace.Seconds())
	if actual := *m.statefulSet.Spec.Template.Spec.TerminationGracePeriodSeconds; actual <= shutdownSeconds {
		t.Errorf("terminationGracePeriodSeconds=%d, expected more than %d", actual, shutdownSeconds)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[Value comparable](t *testing.T, name string, expected, actual Value) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s: expected %v, actual %v", name, expected, actual)
	}
}
