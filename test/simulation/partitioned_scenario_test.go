package simulation

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lengthwise/internal/config"
)

// firstPartitionedSeed starts the seeds whose clusters have several partitions.
const firstPartitionedSeed = 1_000_000

// partitionedServerCount is the number of servers for each partition, of which one may be faulty.
const partitionedServerCount = 4

// partitionEvent changes or disturbs a whole partition during a round.
type partitionEvent struct {
	kind            partitionEventKind
	partition       string
	start, duration time.Duration
}

type partitionEventKind string

const (
	// isolation cuts the partition off from the others. Clients and servers still reach it.
	isolation partitionEventKind = "isolation"
	// oneWayIsolation loses only what the partition sends to the others.
	oneWayIsolation partitionEventKind = "one-way isolation"
	drain           partitionEventKind = "drain"
)

func formatPartitionName(index int) string { return string(rune('a' + index)) }

// generatePartitionedScenario takes the faults of a cluster of three, and spreads them over several such partitions.
func generatePartitionedScenario(seed uint64) *scenario {
	generated, random := generateScenario(seed), newRandom(^seed)
	generated.PartitionCount, generated.KeepsPoolWhole = 2+random.IntN(2), random.IntN(3) == 0
	generated.ReplicaCount, generated.ShardCount = 3, drawElement(random, 1, 2, 3)
	generated.ServerCount, generated.SlotCount = partitionedServerCount, drawElement(random, 2, 3, 4)
	generated.LosesMajority, generated.rounds = false, nil
	sidecarShare := random.IntN(3)
	generated.SidecarCount = sidecarShare
	drawPartition := func() string { return formatPartitionName(random.IntN(generated.PartitionCount)) }
	drainIndex := random.IntN(2 * roundCount)
	for index := range roundCount {
		next := generated.generateRound(random)
		next.linkDelay = min(next.linkDelay, maxToleratedLinkDelay)
		if next.isOutage && random.IntN(4) > 0 {
			next.targetPartition = drawPartition()
		}
		if random.IntN(3) == 0 {
			next.partitionEvents = append(next.partitionEvents, partitionEvent{
				drawElement(random, isolation, oneWayIsolation), drawPartition(),
				drawDuration(random, roundDuration/2), drawDuration(random, roundDuration),
			})
		}
		if index == drainIndex {
			next.partitionEvents = append(next.partitionEvents,
				partitionEvent{kind: drain, partition: drawPartition(), start: drawDuration(random, roundDuration/2)})
		}
		generated.rounds = append(generated.rounds, next)
	}
	if !generated.KeepsPoolWhole {
		generated.ServerCount *= generated.PartitionCount
	}
	generated.SidecarCount = sidecarShare * generated.ServerCount / 2
	return generated
}

// addPartitionVariables adds to a replica's environment.
func (s *settings) addPartitionVariables(environment map[string]string) {
	environment[config.TestMinServerCountVariable] = "1"
	if s.KeepsPoolWhole {
		environment[config.TestMinServerCountVariable] = strconv.Itoa(1 + s.ServerCount)
	}
}

// listReplicas returns the replicas of a partition, and all of them for "".
func (c *cluster) listReplicas(partitionName string) []*replica {
	return slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool {
		return partitionName != "" && r.Partition != partitionName
	})
}

func (c *cluster) runPartitionEvent(event partitionEvent, random *rand.Rand) {
	time.Sleep(event.start)
	c.logger.Info("PARTITION EVENT", "kind", event.kind, "partition", event.partition)
	if event.kind == drain {
		c.drainPartition(event.partition, random)
		return
	}
	c.firstFaultTime.CompareAndSwap(nil, new(time.Now()))
	defer c.isolatePartition(event.partition, event.kind == oneWayIsolation)()
	time.Sleep(event.duration)
	c.logger.Info("PARTITION EVENT ENDED", "kind", event.kind, "partition", event.partition)
}

func (c *cluster) isolatePartition(partitionName string, isOneWay bool) repairFunc {
	cut := partition{isOneWay: isOneWay}
	for _, r := range c.replicas {
		if r.Partition == partitionName {
			cut.sources = append(cut.sources, r.Name)
		} else {
			cut.destinations = append(cut.destinations, r.Name)
		}
	}
	return c.partitions.addPartition(cut)
}

// drainPartition repeats the operator's command on random replicas until one answers 200.
func (c *cluster) drainPartition(partitionName string, random *rand.Rand) {
	call := httpCall{method: http.MethodPost, path: fmt.Sprintf("/admin/v1/partitions/%s/drain", partitionName), body: "{}"}
	c.checkNoError(waitUntilSuccess(func() error {
		call.address = drawElement(random, c.replicas...).Admin
		_, err := c.fetchBody(call, callTimeout)
		return err
	}))
}

// countSmallestPool returns the number of servers among which an accepted request can move.
func (s *settings) countSmallestPool() int {
	if s.PartitionCount > 0 {
		return partitionedServerCount
	}
	return s.ServerCount
}
