package gateway

import (
	"fmt"
	"testing"

	"lengthwise/internal/cluster/placement"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
)

func TestResolveLeaderCount(t *testing.T) {
	for _, testCase := range []struct {
		leaders       string
		urls          []string
		expectedCount int
	}{
		{"auto", []string{"sidecar://a:1", "sidecar://b:1"}, placement.AdaptiveLeaders},
		{"auto", []string{"sidecar://a:1", "http://b:1"}, placement.AllLeaders},
		{"auto", nil, placement.AllLeaders},
		{"all", []string{"sidecar://a:1"}, placement.AllLeaders},
		{"3", []string{"http://a:1"}, 3},
	} {
		var topology cell.Topology
		for _, url := range testCase.urls {
			topology.Pools = append(topology.Pools, cell.Pool{Servers: []cell.Server{{URL: url}}})
		}
		actual := resolveLeaderCount(testCase.leaders, topology)
		testutil.ExpectEqual(t, fmt.Sprint(testCase), testCase.expectedCount, actual)
	}
}
