package source

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
)

// PollInterval is the period at which files are read and names are resolved.
const PollInterval = 500 * time.Millisecond

// pollList reports each change of the result of readList.
func pollList(ctx context.Context, report func(Update), readList func() ([]config.Server, error)) {
	tracker := listTracker{report: report}
	timing.RunNowAndPeriodically(ctx, PollInterval, func() {
		servers, err := readList()
		tracker.reportList(convertServers(servers), err)
	})
}

func convertServers(servers []config.Server) []Endpoint {
	endpoints := make([]Endpoint, len(servers))
	for index, server := range servers {
		endpoints[index].Server = server
	}
	return endpoints
}
