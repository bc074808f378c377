package source

import (
	"context"
	"fmt"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
)

// registrationSource lists the sidecars that hold a lease for a pool.
type registrationSource struct {
	config.Source
	model  string
	leases *registration.Table
}

func (registrationSource) GetName() string { return "registrations" }

// Watch reports a partial list until every sidecar has had the time of a lease to renew, because this replica may have
// missed renewals that the catalog's previous leader received.
func (source registrationSource) Watch(ctx context.Context, report func(Update)) {
	tracker := listTracker{report: report, isPartial: true}
	startTime, startClock := time.Now(), source.leases.GetStatus().Clock
	var reportedVersion uint64
	timing.RunNowAndPeriodically(ctx, PollInterval, func() {
		status := source.leases.GetStatus()
		isSilent := min(time.Since(startTime), time.Since(status.ReceiveTime)) > registration.LeaseDuration
		hasReleasedAll := status.LeaseCount == 0 && !status.ReceiveTime.IsZero()
		if tracker.isPartial && (status.Clock-startClock > registration.LeaseDuration || isSilent && hasReleasedAll) {
			tracker.completeList()
		}
		switch {
		case isSilent && !hasReleasedAll:
			tracker.reportList(nil, fmt.Errorf("no sidecar has renewed a lease for %s", registration.LeaseDuration))
		case !tracker.isCurrent || status.Version != reportedVersion:
			reportedVersion = status.Version
			tracker.reportList(convertServers(source.ApplyDefaults(source.leases.ListServers(source.model))), nil)
		}
	})
}
