package report

import "fmt"

const (
	// minLatenessSeconds is above the lateness of timers on an idle machine.
	minLatenessSeconds = 0.002
	// minLatenessShare is the share of the short p99 wait from which the lateness of a tool distorts that figure.
	minLatenessShare = 0.1
	// substituteWaitSeconds replaces a p99 wait that refusals have made infinite.
	substituteWaitSeconds = 1
)

// ListWarnings names the measuring tools whose own lateness is a material part of the short p99 added wait.
func (report *Report) ListWarnings() (warnings []string) {
	wait := report.Short.AddedWait.P99
	if wait.IsInfinite() {
		wait = substituteWaitSeconds
	}
	limit := max(minLatenessSeconds, minLatenessShare*wait)
	for _, tool := range []struct {
		subject  string
		lateness Figure
	}{{"the load generator was", report.SendLag.P99}, {"the simulated servers were", report.ServerLateness.P99}} {
		if tool.lateness >= limit {
			warnings = append(warnings, fmt.Sprintf(
				"%s %s late at p99, probably for lack of CPU; the waits include that, so they overstate the target's",
				tool.subject, UnitSeconds.Format(tool.lateness)))
		}
	}
	return warnings
}
