package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// buildPartitionedFile returns a file with one replica for each element of keys, which holds its optional keys.
func buildPartitionedFile(keys ...string) string {
	text := "pools: [{model: sim, slots: 1, servers: ['http://127.0.0.1:1']}]\nreplicas:\n"
	for index, extra := range keys {
		text += fmt.Sprintf("  - {name: gw%[1]d, listen: 'h%[1]d:1', peer: 'h%[1]d:2', admin: 'h%[1]d:3', %s}\n",
			index, extra)
	}
	return text
}

func TestPartitionsAreNormalizedAndSorted(t *testing.T) {
	parsed := parseValidText(t, buildPartitionedFile("partition: West", "partition: 1", "partition: west"))
	if expected, actual := []string{"1", "west"}, parsed.ListPartitions(); !slices.Equal(expected, actual) {
		t.Errorf("expected partitions %q, actual %q", expected, actual)
	}
	if peers := parsed.ListPeers("GW2"); len(peers) != 2 || peers[0].Name != "gw0" || peers[1].Name != "gw2" {
		t.Errorf("expected the peers gw0 and gw2, actual %v", peers)
	}
}

func TestInvalidPartitionsAreRefused(t *testing.T) {
	for expected, keys := range map[string][]string{
		"replicas[1].partition: a partition is required": {"partition: a", ""},
		"replicas[0].partition: expected a name":         {"partition: 'a b'"},
	} {
		if _, err := Parse("test.yaml", []byte(buildPartitionedFile(keys...))); err == nil ||
			!strings.Contains(err.Error(), expected) {
			t.Errorf("keys=%q: expected error %q, actual %v", keys, expected, err)
		}
	}
}

func TestLossesAreDescribedForEachPartition(t *testing.T) {
	var keys []string
	for _, zone := range "xyzxy" {
		keys = append(keys, fmt.Sprintf("partition: a, zone: %c", zone))
	}
	for _, zone := range "xxy" {
		keys = append(keys, fmt.Sprintf("partition: b, zone: %c", zone))
	}
	actual := strings.Join(parseValidText(t, buildPartitionedFile(keys...)).DescribeZoneLosses(), "\n")
	for _, expected := range []string{
		"Partition a survives the loss of 2 of its 5 replicas.",
		"Partition a survives the loss of its largest zone",
		"Partition b does not survive the loss of its largest zone, x",
		"The cluster survives the loss of any 1 of its 8 replicas.",
	} {
		if !strings.Contains(actual, expected) {
			t.Errorf("expected %q, actual:\n%s", expected, actual)
		}
	}
}
