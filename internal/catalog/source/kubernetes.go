package source

import (
	"context"

	"lengthwise/internal/catalog/source/kubernetes"
	"lengthwise/internal/config"
)

// kubernetesSource is a Service or an InferencePool.
type kubernetesSource struct{ config.Source }

func (source kubernetesSource) GetName() string { return source.Kubernetes.FormatName() }

func (source kubernetesSource) Watch(ctx context.Context, report func(Update)) {
	tracker := listTracker{report: report}
	kubernetes.Watch(ctx, source.Kubernetes, func(listed []kubernetes.Endpoint, err error) {
		endpoints := make([]Endpoint, len(listed))
		for index, pod := range listed {
			server := source.CompleteServer(config.Server{URL: pod.URL, Zone: pod.Zone})
			endpoints[index] = Endpoint{Server: server, UID: pod.UID, IsTerminating: pod.IsTerminating}
		}
		tracker.reportList(endpoints, err)
	})
}
