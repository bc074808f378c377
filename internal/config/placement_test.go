package config

import (
	"fmt"
	"strings"
	"testing"
)

// buildZonedFile returns a configuration with one replica and one server of 4 slots for each of zones.
func buildZonedFile(zones ...string) string {
	replicas, servers := "replicas:\n", "pools:\n  - model: sim\n    slots: 4\n    servers:\n"
	for index, zone := range zones {
		replicas += fmt.Sprintf("  - {name: gw%d, listen: 'h%[1]d:1', peer: 'h%[1]d:2', admin: 'h%[1]d:3', zone: %q}\n",
			index, zone)
		servers += fmt.Sprintf("      - {url: 'http://s%d', zone: %q}\n", index, zone)
	}
	return replicas + servers
}

func TestDescribeZoneLosses(t *testing.T) {
	for zones, expected := range map[string]string{
		",,": "",
		"a,B,b,c,c": "The cluster survives the loss of its largest zone, b: 3 of 5 replicas remain, and it needs 3. " +
			"Model sim keeps 12 of 20 slots without its largest zone, b.",
		"a,a,b,c": "The cluster does not survive the loss of its largest zone, a: " +
			"2 of 4 replicas remain, and it needs 3. " +
			"Model sim keeps 8 of 16 slots without its largest zone, a.",
	} {
		config := parseValidText(t, buildZonedFile(strings.Split(zones, ",")...))
		checkEqual(t, zones, expected, strings.Join(config.DescribeZoneLosses(), " "))
	}
}

func TestInvalidPlacementIsRefused(t *testing.T) {
	for text, expected := range map[string]string{
		buildZonedFile("a", ""):              "replicas[1].zone: a zone is required",
		buildZonedFile("us east"):            "replicas[0].zone: expected a name",
		buildZonedFile("a") + "leaders: 0":   "leaders: expected all or a positive integer",
		buildZonedFile("a") + "leaders: few": "leaders: expected all or a positive integer",
	} {
		if _, err := Parse("test.yaml", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, actual %v", expected, err)
		}
	}
}

func TestReloadAppliesPlacement(t *testing.T) {
	next := parseValidText(t, buildZonedFile("a", "b")+"leaders: 2")
	merged, restartKeys := parseValidText(t, buildZonedFile("", "")+"leaders: ALL").MergeReload(next)
	checkEqual(t, "result", "2 map[gw0:a gw1:b] []", fmt.Sprint(merged.GetLeaderCount(), " ", merged.MapZones(), restartKeys))
}
