package cell

import (
	"slices"
	"testing"

	"lengthwise/internal/scheduling/scheduler"
)

func TestHomesFollowZonesAndShardCounts(t *testing.T) {
	cell := New(scheduler.Options{}, startTime)
	sources := SetSources{{"r1", "west"}, {"r2", "east"}, {"r1", "west"}, {"r3", "east"}}
	cell.Step(startTime, sources, Configure{Servers: []Server{
		{URL: "a", Slots: 8, Zone: "west"}, {URL: "b", Slots: 4, Zone: "east"}, {URL: "c", Slots: 4, Zone: "east"},
		{URL: "d", Slots: 8, Zone: "west"}, {URL: "e", Slots: 8, Zone: "east"},
	}})
	var actual []string
	for _, server := range cell.servers {
		actual = append(actual, server.placement.Home)
	}
	if expected := []string{"r1", "r2", "r2", "r1", "r3"}; !slices.Equal(actual, expected) {
		t.Errorf("expected homes %q, actual %q", expected, actual)
	}
}
