//go:build faults && linux

package faults

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/checker"
)

const (
	readinessInterval = 100 * time.Millisecond
	// readinessLag is the time for which a replica stays ready after a shard has lost its majority.
	readinessLag = 1500 * time.Millisecond
)

// trackOutage adds to h.outages until stop is called. Repeated faults of a minority are an outage only while they
// leave no majority ready, which they do if the previous targets have not yet recovered.
func (h *harness) trackOutage(kind faultKind) (stop func()) {
	switch startTime := time.Now(); {
	case !kind.isOutage():
		return func() {}
	case !strings.HasPrefix(kind.name, "combined-repeated-"):
		return func() { h.outages = append(h.outages, checker.Interval{Start: startTime, End: time.Now()}) }
	}
	ctx, cancel := context.WithCancel(h.t.Context())
	var sampler sync.WaitGroup
	var samples []checker.Interval
	var urls []string
	for _, gateway := range h.selectAll() {
		urls = append(urls, gateway.URL)
	}
	sampler.Go(func() {
		timing.RunPeriodically(ctx, readinessInterval, func() {
			if sampleTime := time.Now(); h.countReadyReplicas(urls) <= len(urls)/2 {
				samples = append(samples, checker.Interval{Start: sampleTime.Add(-readinessLag), End: time.Now()})
			}
		})
	})
	return func() {
		cancel()
		sampler.Wait()
		for _, outage := range checker.MergeIntervals(samples) {
			h.logEvent("no majority was ready for %s", outage.End.Sub(outage.Start).Round(time.Millisecond))
			h.outages = append(h.outages, outage)
		}
	}
}

func (h *harness) countReadyReplicas(urls []string) (readyCount int) {
	client := http.Client{Timeout: readinessLag}
	for _, url := range urls {
		request, _ := http.NewRequestWithContext(h.t.Context(), http.MethodGet, url+"/readyz/replica", nil) // url is valid.
		if response, err := client.Do(request); err == nil {
			if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
				readyCount++
			}
		}
	}
	return readyCount
}
