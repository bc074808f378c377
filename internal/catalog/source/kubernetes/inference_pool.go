package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"lengthwise/internal/config"
)

const (
	// zoneLabel is copied from a pod's node by Kubernetes 1.35 and later.
	zoneLabel = "topology.kubernetes.io/zone"
	// activePortsAnnotation lists, separated by commas, those of the target ports on which a pod serves.
	activePortsAnnotation = "inference.networking.k8s.io/active-ports"
)

var (
	inferencePoolResource = schema.GroupVersionResource{
		Group: "inference.networking.k8s.io", Version: "v1", Resource: "inferencepools",
	}
	podResource = schema.GroupVersionResource{Version: "v1", Resource: "pods"}
)

// inferencePool is a part of the InferencePool of inference.networking.k8s.io/v1.
type inferencePool struct {
	Spec struct {
		Selector struct {
			MatchLabels map[string]string `json:"matchLabels"`
		} `json:"selector"`
		TargetPorts []struct {
			Number int `json:"number"`
		} `json:"targetPorts"`
	} `json:"spec"`
}

// pod is a part of the Pod of the core API.
type pod struct {
	Metadata struct {
		UID               string            `json:"uid"`
		DeletionTimestamp string            `json:"deletionTimestamp"`
		Labels            map[string]string `json:"labels"`
		Annotations       map[string]string `json:"annotations"`
	} `json:"metadata"`
	Status struct {
		Phase      string         `json:"phase"`
		PodIP      string         `json:"podIP"`
		Conditions []podCondition `json:"conditions"`
	} `json:"status"`
}

type podCondition struct {
	Type   string `json:"type"`
	Status string `json:"status"`
}

// inferencePoolLister lists the pods that an InferencePool selects.
type inferencePoolLister struct {
	ctx    context.Context
	client *client
	source config.KubernetesSource
	pools  *collection[inferencePool]
	// pods follows the last valid selector, and is nil before the first.
	pods     *collection[pod]
	stopPods context.CancelFunc
}

func watchInferencePool(ctx context.Context, client *client, source config.KubernetesSource) *inferencePoolLister {
	selected := query{resource: inferencePoolResource, fieldSelector: "metadata.name=" + source.InferencePool}
	return &inferencePoolLister{
		ctx: ctx, client: client, source: source, pools: watchCollection[inferencePool](ctx, client, selected),
	}
}

func (lister *inferencePoolLister) listEndpoints() ([]Endpoint, error) {
	pools, err := lister.pools.listObjects()
	if err != nil {
		return nil, err
	}
	if len(pools) == 0 {
		return nil, fmt.Errorf("namespace %q has no InferencePool of that name", lister.client.namespace)
	}
	spec := &pools[0].Spec
	if len(spec.Selector.MatchLabels) == 0 || len(spec.TargetPorts) == 0 { // An empty selector would match every pod.
		return nil, errors.New("the InferencePool lacks selector.matchLabels or targetPorts")
	}
	selector, err := labels.ValidatedSelectorFromSet(spec.Selector.MatchLabels)
	if err != nil {
		return nil, fmt.Errorf("selector.matchLabels: %w", err)
	}
	lister.selectPods(selector.String())
	pods, err := lister.pods.listObjects()
	if err != nil {
		return nil, err
	}
	return listPodEndpoints(lister.source, pools[0], pods)
}

// selectPods replaces the collection of pods if its selector differs.
func (lister *inferencePoolLister) selectPods(selector string) {
	if lister.pods != nil {
		if lister.pods.query.labelSelector == selector {
			return
		}
		lister.stopPods()
	}
	ctx, stop := context.WithCancel(lister.ctx)
	lister.stopPods = stop
	lister.pods = watchCollection[pod](ctx, lister.client, query{resource: podResource, labelSelector: selector})
}

func listPodEndpoints(source config.KubernetesSource, pool *inferencePool, pods []*pod) ([]Endpoint, error) {
	endpoints := endpointSet{}
	for _, listed := range pods {
		status, isTerminating := &listed.Status, listed.Metadata.DeletionTimestamp != ""
		hasEnded := status.Phase == "Succeeded" || status.Phase == "Failed" // Its address may belong to another pod.
		if status.PodIP == "" || hasEnded ||
			!isTerminating && !slices.Contains(status.Conditions, podCondition{"Ready", "True"}) {
			continue
		}
		endpoint := Endpoint{UID: listed.Metadata.UID, Zone: listed.Metadata.Labels[zoneLabel], IsTerminating: isTerminating}
		for _, port := range listed.listPorts(source, pool) {
			if err := endpoints.addEndpoint(endpoint, source.Scheme, status.PodIP, port); err != nil {
				return nil, err
			}
		}
	}
	return endpoints.listSorted(), nil
}

func (listed *pod) listPorts(source config.KubernetesSource, pool *inferencePool) (ports []int) {
	if number := source.GetPortNumber(); number > 0 {
		return []int{number}
	}
	annotation, isRestricted := listed.Metadata.Annotations[activePortsAnnotation]
	activePorts := strings.Fields(strings.ReplaceAll(annotation, ",", " "))
	for _, port := range pool.Spec.TargetPorts {
		if !isRestricted || slices.Contains(activePorts, strconv.Itoa(port.Number)) {
			ports = append(ports, port.Number)
		}
	}
	return ports
}
