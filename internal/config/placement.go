package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const allLeaders = "all"

// GetLeaderCount returns the number of replicas that lead shards, or 0 for all.
func (c *Config) GetLeaderCount() int {
	count, _ := strconv.Atoi(c.Leaders) // It is 0 for allLeaders.
	return count
}

// validatePlacement checks the key leaders and the replicas' zones.
func (d *document) validatePlacement(config *Config) {
	config.Leaders = strings.ToLower(cmp.Or(config.Leaders, allLeaders))
	count, err := strconv.Atoi(config.Leaders)
	if (err != nil || count < 1) && config.Leaders != allLeaders {
		d.reportError("leaders", "expected all or a positive integer, found %.60q", config.Leaders)
	}
	hasZones := slices.ContainsFunc(config.Replicas, func(replica Replica) bool { return replica.Zone != "" })
	for index := range config.Replicas {
		key, zone := formatElementKey("replicas", index)+".zone", &config.Replicas[index].Zone
		if d.validateGroupName(key, zone); hasZones && *zone == "" {
			d.reportError(key, "a zone is required, because other replicas have one")
		}
	}
}

// validateGroupName checks the optional name of a zone or a partition.
func (d *document) validateGroupName(key string, name *string) {
	*name = strings.ToLower(*name)
	if *name != "" && !replicaNamePattern.MatchString(*name) {
		d.reportError(key, "expected a name of 1 to 63 letters, digits, '.', '_' or '-', found %.70q", *name)
	}
}

// MapZones maps the name of each replica that has a zone to that zone.
func (c *Config) MapZones() map[string]string {
	zones := map[string]string{}
	for _, replica := range c.Replicas {
		if replica.Zone != "" {
			zones[replica.Name] = replica.Zone
		}
	}
	return zones
}

// ZoneLoss says what would remain of the replicas, or of a pool's slots, without the zone that has the most.
type ZoneLoss struct {
	Zone           string `json:"zone"`
	RemainingCount int    `json:"remaining_count"`
	TotalCount     int    `json:"total_count"`
}

// ComputeZoneLoss takes what is available in each zone, where "" stands for no zone, and the total including
// what is unavailable. It returns nil if nothing has a zone.
func ComputeZoneLoss(countByZone map[string]int, totalCount int) *ZoneLoss {
	loss := &ZoneLoss{TotalCount: totalCount}
	for _, zone := range slices.Sorted(maps.Keys(countByZone)) {
		loss.RemainingCount += countByZone[zone]
		if loss.Zone == "" || countByZone[zone] > countByZone[loss.Zone] {
			loss.Zone = zone
		}
	}
	if loss.Zone == "" {
		return nil
	}
	loss.RemainingCount -= countByZone[loss.Zone]
	return loss
}

func computeReplicaLoss(replicas []Replica) *ZoneLoss {
	countByZone := map[string]int{}
	for _, replica := range replicas {
		countByZone[replica.Zone]++
	}
	return ComputeZoneLoss(countByZone, len(replicas))
}

// DescribeReplicas returns a sentence that says whether a majority remains.
func (l *ZoneLoss) DescribeReplicas() string { return l.DescribeMajority("The cluster") }

// DescribeMajority is DescribeReplicas with another subject.
func (l *ZoneLoss) DescribeMajority(subject string) string {
	verdict, quorum := "survives", l.TotalCount/2+1
	if l.RemainingCount < quorum {
		verdict = "does not survive"
	}
	return fmt.Sprintf("%s %s the loss of its largest zone, %s: %d of %d replicas remain, and it needs %d.",
		subject, verdict, l.Zone, l.RemainingCount, l.TotalCount, quorum)
}

// DescribeSlots returns a sentence about the pool of model.
func (l *ZoneLoss) DescribeSlots(model string) string {
	return fmt.Sprintf("Model %s keeps %d of %d slots without its largest zone, %s.",
		model, l.RemainingCount, l.TotalCount, l.Zone)
}

// DescribeZoneLosses returns a sentence for the replicas and one for each pool, as far as those have zones.
// It omits the servers that DNS lists, whose number is unknown.
func (c *Config) DescribeZoneLosses() (sentences []string) {
	if len(c.ListPartitions()) > 1 {
		sentences = c.describePartitionLosses()
	} else if loss := computeReplicaLoss(c.Replicas); loss != nil {
		sentences = append(sentences, loss.DescribeReplicas())
	}
	for _, pool := range c.Pools {
		servers, _ := pool.loadListedServers() // CheckFiles reports the error.
		slotCounts, totalCount := map[string]int{}, 0
		for _, server := range servers {
			slotCounts[server.Zone] += server.Slots
			totalCount += server.Slots
		}
		if loss := ComputeZoneLoss(slotCounts, totalCount); loss != nil {
			sentences = append(sentences, loss.DescribeSlots(pool.Model))
		}
	}
	return sentences
}
