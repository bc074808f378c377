package runner

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

// A sidecar compares this number with the attempts of all pools.
func TestSidecarOfTwoPoolsGetsTheSlotsOfBoth(t *testing.T) {
	const server = "sidecar://shared:7100"
	directory := Directory{slotCounts: map[string]map[string]int{
		server: {"a": 8, "b": 4}, "sidecar://other:7100": {"b": 16, "c": 16},
	}}
	testutil.ExpectEqual(t, "slots", 12, directory.getSlotCount(&Target{Model: "a", Server: server}))
	testutil.ExpectEqual(t, "slots for a pool without it", 0, directory.getSlotCount(&Target{Model: "c", Server: server}))
}
