package settings

import (
	"slices"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

func TestRemovalOfUnlistedServerIsStored(t *testing.T) {
	unlisted, listed := testPools[0], testPools[0]
	listed.Servers = append(slices.Clone(listed.Servers), config.Server{URL: extra, Slots: 16})
	for name, earlier := range map[string]func([]byte) ([]byte, error){
		"drained": BuildUpdate(Change{DrainServers: []string{extra}}, []Pool{listed}),
		"removed": BuildUpdate(Change{RemoveServers: []string{extra}}, []Pool{listed}),
		"resized": BuildUpdate(Change{AddServers: []string{extra}, Slots: 2}, []Pool{listed}),
	} {
		data, err := earlier(nil)
		testutil.RequireNoError(t, err)
		data, err = BuildUpdate(Change{RemoveServers: []string{extra}}, testPools)(data)
		testutil.RequireNoError(t, err)
		overrides, err := DecodeOverrides(data)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, name+": pools with overrides", 1, len(overrides))
		expected := Overrides{}.ResolveServers(unlisted)
		for _, pool := range []Pool{unlisted, listed} {
			if actual := overrides.ResolveServers(pool); !slices.Equal(expected, actual) {
				t.Errorf("%s server: expected %+v, actual %+v", name, expected, actual)
			}
		}
	}
}

func TestServerAddedWhileUnlistedKeepsItsListedSlots(t *testing.T) {
	unlisted, listed := testPools[0], testPools[0]
	listed.Servers = append(slices.Clone(listed.Servers), config.Server{URL: extra, Slots: 2})
	for requestedSlots, expected := range map[int][]int{0: {unlisted.Slots, 2}, 5: {5, 5}} {
		data, err := BuildUpdate(Change{DrainServers: []string{extra}}, []Pool{listed})(nil)
		testutil.RequireNoError(t, err)
		for range 2 {
			data, err = BuildUpdate(Change{AddServers: []string{extra}, Slots: requestedSlots}, []Pool{unlisted})(data)
			testutil.RequireNoError(t, err)
			overrides, err := DecodeOverrides(data)
			testutil.RequireNoError(t, err)
			for index, pool := range []Pool{unlisted, listed} {
				if servers := overrides.ResolveServers(pool); !slices.Contains(servers, Server{URL: extra, Slots: expected[index]}) {
					t.Errorf("Slots=%d: servers are %+v, expected %s with %d slots", requestedSlots, servers, extra, expected[index])
				}
			}
		}
	}
}
