package kubernetes

import (
	"context"
	"fmt"
	"slices"

	"k8s.io/apimachinery/pkg/runtime/schema"

	"lengthwise/internal/config"
)

var endpointSliceResource = schema.GroupVersionResource{
	Group: "discovery.k8s.io", Version: "v1", Resource: "endpointslices",
}

// endpointSlice is a part of the EndpointSlice of discovery.k8s.io/v1.
type endpointSlice struct {
	AddressType string          `json:"addressType"`
	Endpoints   []sliceEndpoint `json:"endpoints"`
	Ports       []slicePort     `json:"ports"`
}

type sliceEndpoint struct {
	// Only the first address has a defined meaning.
	Addresses  []string `json:"addresses"`
	Conditions struct {
		// Ready is nil if it is unknown, which counts as ready.
		Ready       *bool `json:"ready"`
		Terminating bool  `json:"terminating"`
	} `json:"conditions"`
	TargetRef struct {
		UID string `json:"uid"`
	} `json:"targetRef"`
	Zone string `json:"zone"`
}

type slicePort struct {
	Name string `json:"name"`
	Port int    `json:"port"`
}

// serviceLister lists the endpoints of a Service's EndpointSlices.
type serviceLister struct {
	source    config.KubernetesSource
	namespace string
	slices    *collection[endpointSlice]
}

func watchService(ctx context.Context, client *client, source config.KubernetesSource) *serviceLister {
	selected := query{resource: endpointSliceResource, labelSelector: "kubernetes.io/service-name=" + source.Service}
	return &serviceLister{source, client.namespace, watchCollection[endpointSlice](ctx, client, selected)}
}

func (lister *serviceLister) listEndpoints() ([]Endpoint, error) {
	listed, err := lister.slices.listObjects()
	if err != nil {
		return nil, err
	}
	if len(listed) == 0 { // A Service without pods has an empty slice.
		return nil, fmt.Errorf("namespace %q has no EndpointSlice of that Service, so it probably does not exist",
			lister.namespace)
	}
	return listSliceEndpoints(lister.source, listed)
}

// listSliceEndpoints omits the pods that lack the port, as old ones do during a rollout that adds it, unless all do.
func listSliceEndpoints(source config.KubernetesSource, listed []*endpointSlice) ([]Endpoint, error) {
	var (
		portError error
		hasPort   bool
	)
	endpoints := endpointSet{}
	for _, slice := range selectAddressType(listed) {
		port, err := slice.selectPort(source)
		if err != nil && source.Port == "" && len(slice.Ports) > 1 {
			return nil, err
		} else if err != nil {
			portError = err
			continue
		}
		hasPort = true
		for _, pod := range slice.Endpoints {
			isReady := pod.Conditions.Ready == nil || *pod.Conditions.Ready
			if len(pod.Addresses) == 0 || !isReady && !pod.Conditions.Terminating {
				continue
			}
			endpoint := Endpoint{UID: pod.TargetRef.UID, Zone: pod.Zone, IsTerminating: pod.Conditions.Terminating}
			if err := endpoints.addEndpoint(endpoint, source.Scheme, pod.Addresses[0], port); err != nil {
				return nil, err
			}
		}
	}
	if portError != nil && !hasPort {
		return nil, portError
	}
	return endpoints.listSorted(), nil
}

// selectAddressType returns the slices with endpoints of one type. A dual-stack Service lists each pod in two.
func selectAddressType(listed []*endpointSlice) (selected []*endpointSlice) {
	for _, addressType := range []string{"IPv4", "IPv6", "FQDN"} {
		selected = slices.DeleteFunc(slices.Clone(listed),
			func(slice *endpointSlice) bool { return slice.AddressType != addressType || len(slice.Endpoints) == 0 })
		if len(selected) > 0 {
			break
		}
	}
	return selected
}

func (slice *endpointSlice) selectPort(source config.KubernetesSource) (int, error) {
	if number := source.GetPortNumber(); number > 0 {
		return number, nil
	}
	var names []string
	for _, port := range slice.Ports {
		if port.Port > 0 && (source.Port == "" && len(slice.Ports) == 1 || source.Port != "" && port.Name == source.Port) {
			return port.Port, nil
		}
		names = append(names, port.Name)
	}
	return 0, fmt.Errorf("port=%q, expected one of the Service's ports %q or the number of a port of its pods",
		source.Port, names)
}
