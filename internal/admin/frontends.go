package admin

import (
	"cmp"
	"slices"

	"lengthwise/internal/telemetry"
)

// FrontendHealth is the entry of a front end that has recently reported to a replica.
type FrontendHealth struct {
	Name            string `json:"name"`
	Version         string `json:"version"`
	ConnectionCount int64  `json:"connection_count"`
	StreamCount     int64  `json:"stream_count"`
	// FirstToken and Refusals are as in ReplicaHealth.
	FirstToken telemetry.Quantiles   `json:"first_token"`
	Refusals   telemetry.CauseCounts `json:"refusals,omitempty"`
}

// listActivities iterates over the statistics of the replica and of its front ends, each by model.
func (reported *report) listActivities(yield func(map[string]*telemetry.Activity) bool) {
	if !yield(reported.Activity) {
		return
	}
	for _, frontend := range reported.Frontends {
		if !yield(frontend.Activity) {
			return
		}
	}
}

// sumModels ignores a null activity, which only a faulty front end sends.
func sumModels(activityByModel map[string]*telemetry.Activity) (sum telemetry.Activity) {
	for _, activity := range activityByModel {
		if activity != nil {
			sum.MergeActivity(activity)
		}
	}
	return sum
}

func describeFrontends(reports []memberReport) (frontends []FrontendHealth) {
	for _, reported := range reports {
		for name, frontend := range reported.Frontends {
			activity := sumModels(frontend.Activity)
			frontends = append(frontends, FrontendHealth{
				Name: name, Version: frontend.Version, ConnectionCount: frontend.ConnectionCount, StreamCount: frontend.StreamCount,
				FirstToken: activity.Last10Seconds.FirstToken[0].ComputeQuantiles(), Refusals: activity.LastMinute.Refusals,
			})
		}
	}
	return sortFrontends(frontends)
}

// sortFrontends also removes the second entry of a front end that has just turned to another replica.
func sortFrontends(frontends []FrontendHealth) []FrontendHealth {
	slices.SortFunc(frontends, func(left, right FrontendHealth) int { return cmp.Compare(left.Name, right.Name) })
	return slices.CompactFunc(frontends, func(left, right FrontendHealth) bool { return left.Name == right.Name })
}

// inspectFrontendLimits is inspectReplicaLimits for the refusals that front ends have made or passed on.
func (inspection *inspection) inspectFrontendLimits() {
	for _, cause := range telemetry.ReplicaCauses {
		var count uint64
		var names []string
		for _, frontend := range inspection.status.Frontends {
			if frontend.Refusals[cause] > 0 {
				count, names = count+frontend.Refusals[cause], append(names, frontend.Name)
			}
		}
		if count > 0 {
			inspection.addFinding(SeverityWarning, "replica_limit",
				"%s through %s refused for %s in the last minute, by a front end or a shard's leader. %s "+
					"More servers would not help.",
				formatQuantity(count, "call"), formatNames(names), cause, replicaRemedies[cause])
		}
	}
}
