package config

import (
	"fmt"
	"slices"

	"lengthwise/internal/partition"
)

// TestMinServerCountVariable replaces partition.DefaultMinServerCount, so that a test can divide a few servers.
const TestMinServerCountVariable = "LENGTHWISE_TEST_MIN_PARTITION_SERVERS"

// ListPartitions returns the names of the partitions in ascending order, or nil if the replicas have none.
func (c *Config) ListPartitions() (names []string) {
	for _, replica := range c.Replicas {
		if replica.Partition != "" {
			names = append(names, replica.Partition)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SelectPartition returns the replicas of a partition, in the file's order. Without partitions, "" selects all.
func (c *Config) SelectPartition(name string) []Replica {
	return slices.DeleteFunc(slices.Clone(c.Replicas), func(replica Replica) bool { return replica.Partition != name })
}

// ListPeers returns the replicas that share a log with the named one, including itself.
func (c *Config) ListPeers(replicaName string) []Replica {
	replica, _ := c.FindReplica(replicaName)
	return c.SelectPartition(replica.Partition)
}

func (d *document) validatePartitions(config *Config) {
	hasPartitions := len(config.ListPartitions()) > 0
	for index := range config.Replicas {
		key, name := formatElementKey("replicas", index)+".partition", &config.Replicas[index].Partition
		if d.validateGroupName(key, name); *name == "" && hasPartitions {
			d.reportError(key, "a partition is required, because other replicas have one")
		}
	}
	if count := len(config.ListPartitions()); count > partition.MaxCount {
		d.reportError("replicas", "expected at most %d partitions, found %d", partition.MaxCount, count)
	}
}

// describePartitionLosses returns sentences on the losses of replicas and zones that each partition survives.
func (c *Config) describePartitionLosses() (sentences []string) {
	commonCount := len(c.Replicas)
	for _, name := range c.ListPartitions() {
		replicas := c.SelectPartition(name)
		spareCount := (len(replicas) - 1) / 2
		commonCount = min(commonCount, spareCount)
		sentences = append(sentences,
			fmt.Sprintf("Partition %s survives the loss of %d of its %d replicas.", name, spareCount, len(replicas)))
		if loss := computeReplicaLoss(replicas); loss != nil {
			sentences = append(sentences, loss.DescribeMajority("Partition "+name))
		}
	}
	return append(sentences, fmt.Sprintf("The cluster survives the loss of any %d of its %d replicas. "+
		"One more can stop a partition, and with it that partition's requests and servers.", commonCount, len(c.Replicas)))
}
