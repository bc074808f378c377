//go:build external

package dashboard

import (
	"context"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

// Each partition has one replica, and gw1 of partition a shows all of them.
func TestPartitionsAndFrontends(t *testing.T) {
	t.Parallel()
	s := connectScenario(t, devcluster.Options{GatewayCount: 4, PartitionCount: 4, ServerCount: 8, FrontendCount: 1})
	s.startLoad(load{ratePerSecond: 5, tokenCount: 20, urls: s.cluster.GetFrontendURLs()})
	expectState := func(name string, patterns map[string][]string, commandPatterns ...string) {
		s.expectPage("", pageExpectation{Screenshot: name, Patterns: patterns})
		s.expectCommand(nil, commandPatterns...)
	}
	expectState("Active", map[string][]string{
		"#partitions tr": {`^aactive 1 of 1`, `^dactive 1 of 1`}, "#pool-description": {"8 servers"},
		"#frontends td": {`^[\d.]+ m?s$`}, "#profiles tr": {`^\w{8}8128engine generic`}, "#replicas tr": {`^cgw3ready`},
	}, `\nd +3 +1 of 1 +\d+ +active`, `FRONT END`, `Profile \w{8}: +8 active`)

	s.cluster.Gateways[2].Kill()
	expectState("Down", map[string][]string{
		"#partitions tr": {`^cdown no majority of its replicas answers0 of 1––––`}, "#verdict.critical h2": {"partition c is down"},
		"#pool-description": {"incomplete"},
		"#verdict code":     {"^lengthwise partition fence c$"}, "#figures": {`Servers needed–\d healthy, others unknown`},
	}, `partition c is down`, `\d healthy among those that are reported`)

	ctx, cancel := context.WithTimeout(t.Context(), scenarioTimeout)
	defer cancel()
	_, err := s.client.FencePartition(ctx, "c", admin.Fence{AssumesStopped: true})
	testutil.RequireNoError(t, err)
	_, err = s.client.DrainPartition(ctx, "d")
	testutil.RequireNoError(t, err)
	expectState("Leaving", map[string][]string{
		"#partitions tr": {`^cfenced Its requests are lost`, `^d(draining|retired)`}, "#figures": {`and 8 healthy`},
	}, `\nc +2 .* fenced`, `\nd +3 .* (draining|retired)`)
}
