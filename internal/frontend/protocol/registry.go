package protocol

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// reportLifetime covers one late report.
const reportLifetime = 5 * ReportInterval / 2

// Registry is a replica's end of the reports. It is safe for concurrent use.
type Registry struct {
	// GetSettings returns an error while the replica's settings may be out of date.
	GetSettings func() (*Settings, error)

	mutex   sync.Mutex
	reports map[string]receivedReport
}

type receivedReport struct {
	*Report
	receiveTime time.Time
}

// HandleReport is the handler of transport.KindFrontendReport.
func (registry *Registry) HandleReport(_ context.Context, from string, payload []byte) ([]byte, error) {
	report := &Report{}
	if err := json.Unmarshal(payload, report); err != nil {
		return nil, fmt.Errorf("decode the report of front end %q: %w", from, err)
	}
	settings, err := registry.GetSettings()
	if err != nil {
		registry.replaceReport(from, nil) // The front end now reports to another replica.
		return nil, err
	}
	registry.replaceReport(from, report)
	encoded, err := json.Marshal(settings)
	if err != nil || ComputeDigest(encoded) == report.SettingsDigest {
		return nil, err
	}
	return encoded, nil
}

// ComputeDigest returns Report.SettingsDigest.
func ComputeDigest(encodedSettings []byte) uint64 { return xxhash.Sum64(encodedSettings) }

func (registry *Registry) replaceReport(name string, report *Report) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	if registry.reports == nil {
		registry.reports = map[string]receivedReport{}
	}
	registry.reports[name] = receivedReport{report, time.Now()}
	maps.DeleteFunc(registry.reports, func(_ string, received receivedReport) bool { return !received.isCurrent() })
}

func (received receivedReport) isCurrent() bool {
	return received.Report != nil && time.Since(received.receiveTime) < reportLifetime
}

// ListReports returns the last report of each front end that reports to this replica, by its name.
func (registry *Registry) ListReports() map[string]*Report {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	reports := map[string]*Report{}
	for name, received := range registry.reports {
		if received.isCurrent() {
			reports[name] = received.Report
		}
	}
	return reports
}
