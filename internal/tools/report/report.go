package report

import (
	"fmt"
	"slices"
)

// Report holds the figures of one run. Class figures cover the measured period; Series covers the whole run.
type Report struct {
	Workload string `json:"workload"`
	// Label names the system under test, such as a policy.
	Label         string  `json:"label,omitempty"`
	TimeScale     float64 `json:"time_scale"`
	WarmUpSeconds float64 `json:"warm_up_seconds"`

	Short         ClassFigures `json:"short"`
	Medium        ClassFigures `json:"medium"`
	Long          ClassFigures `json:"long"`
	ReportReplies ClassFigures `json:"report"`

	// SmallPromptWait and LargePromptWait divide Short.AddedWait at LargePromptTokenCount, if both sizes occur.
	SmallPromptWait Distribution `json:"short_small_prompt_wait_seconds,omitzero"`
	LargePromptWait Distribution `json:"short_large_prompt_wait_seconds,omitzero"`

	// TokenCount counts the tokens of completed requests, warm-up included.
	TokenCount int        `json:"token_count"`
	Throughput Throughput `json:"throughput"`
	// HeadGaps is the time between two chunks within the first HeadTokenCount tokens, and LaterGaps after them.
	HeadGaps  GapFigures `json:"head_gap_seconds,omitzero"`
	LaterGaps GapFigures `json:"later_gap_seconds,omitzero"`
	// SendLag is the load generator's own delay in seconds. A simulation has none.
	SendLag Distribution `json:"send_lag_seconds,omitzero"`
	// ServerLateness is the simulated servers' own delay of first tokens in seconds, if it is known.
	ServerLateness Distribution `json:"server_lateness_seconds,omitzero"`

	Pool   *PoolUsage `json:"pool,omitempty"`
	Guards []Guard    `json:"guards"`
	Series []Point    `json:"series"`
	// Minutes is empty unless faults were injected.
	Minutes []MinuteFigures `json:"minutes,omitempty"`
}

// ClassFigures holds the figures of one length class. A failed request has an infinite
// wait and slowdown. So has a refused one, except in the workloads that are meant to overload the pool.
type ClassFigures struct {
	RequestCount   int `json:"request_count"`
	CompletedCount int `json:"completed_count"`
	RefusedCount   int `json:"refused_count"`
	FailedCount    int `json:"failed_count"`
	AbandonedCount int `json:"abandoned_count"`
	// ShortLookingCount and ShortLookingRefusedCount count the requests whose prompt does not ask for a report.
	ShortLookingCount        int `json:"short_looking_count"`
	ShortLookingRefusedCount int `json:"short_looking_refused_count"`
	// SchemaRefusedCount counts the refused requests of workload.KindSchema.
	SchemaRefusedCount int `json:"schema_refused_count"`
	// PreemptedCount counts requests that were preempted at least once; PreemptionCount counts every preemption.
	PreemptedCount  int `json:"preempted_count"`
	PreemptionCount int `json:"preemption_count"`

	// AddedWait is the time to the first token less that of an idle server, in seconds.
	AddedWait Distribution `json:"added_wait_seconds"`
	// Slowdown is the completion time divided by that of an idle server.
	Slowdown Distribution `json:"slowdown"`
	// LongestPause is each completed request's longest time between two tokens, in seconds.
	LongestPause Distribution `json:"longest_pause_seconds"`
}

// Point summarizes the requests that were scheduled in one interval.
type Point struct {
	OffsetSeconds float64 `json:"offset_seconds"`
	// The rates are per second.
	ArrivalRate       float64      `json:"arrival_rate"`
	ReportArrivalRate float64      `json:"report_arrival_rate"`
	RefusalRate       float64      `json:"refusal_rate"`
	FailureRate       float64      `json:"failure_rate"`
	ShortAddedWait    Distribution `json:"short_added_wait_seconds"`
	ReportSlowdown    Distribution `json:"report_slowdown"`
}

// GetClass returns the figures of class.
func (report *Report) GetClass(class Class) *ClassFigures {
	return [classCount]*ClassFigures{&report.Short, &report.Medium, &report.Long, &report.ReportReplies}[class]
}

// CheckMeasured returns an error if no request of the measured period has a latency.
func (report *Report) CheckMeasured() error {
	if report.countMeasuredRequests() == 0 {
		return fmt.Errorf("the run has no measurement: no request that was scheduled in the measured period, from %g s on, has a result",
			report.WarmUpSeconds)
	}
	return nil
}

func (report *Report) countMeasuredRequests() (requestCount int) {
	for class := range classCount {
		requestCount += report.GetClass(class).Slowdown.Count
	}
	return requestCount
}

// MeetsGuards reports whether every evaluated guard holds.
func (report *Report) MeetsGuards() bool {
	return !slices.ContainsFunc(report.Guards, func(guard Guard) bool { return !guard.Passed })
}
