package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/config"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	roundCount = 3
	// twoCellServerCount is the size of the smallest pool that is divided into two cells.
	twoCellServerCount = 300
	// leasingSlotCount makes 8 servers large enough for a slot lease per shard.
	leasingSlotCount = 48
	// roundDuration is the length of a round's arrivals. Faults start in its first half.
	roundDuration = 8 * time.Second
)

// scenario is everything that a seed determines.
type scenario struct {
	settings
	rounds []round
}

type settings struct {
	Seed                                             uint64
	ReplicaCount, ShardCount, ServerCount, SlotCount int
	TimeScale                                        float64
	QuantumTokenCount                                int
	Engine                                           string
	RefuseWhenFull                                   bool
	NetworkLatency, SyncLatency                      time.Duration
	CheckpointInterval, LogRetention                 time.Duration
	Bodies                                           bodystore.Options
	// Kinds selects reasoning, tool and schema replies. With any, an engine other than plain is probed.
	Kinds workload.KindShares
	// SidecarCount is the number of servers, the first ones, that have a sidecar.
	SidecarCount int
	// AlwaysBatches sets streams.coalescing to always.
	AlwaysBatches bool
	// ExpiresResults shortens the retention, so that results expire during the rounds.
	ExpiresResults bool
	// LosesMajority destroys a majority after the last round, and forces the membership of the survivors.
	LosesMajority bool
	// PartitionCount, unless it is 0, is the number of partitions. Each has ReplicaCount replicas.
	PartitionCount int
	// KeepsPoolWhole leaves all servers to one partition.
	KeepsPoolWhole bool
	// Retention replaces the default, unless it is the zero value.
	Retention config.Retention
}

// round is a set of overlapping faults under load. The cluster recovers between rounds.
type round struct {
	seed   uint64
	faults []fault
	// isOutage marks faults on more than a minority of the replicas or a quarter of the servers.
	isOutage bool
	// isPermanent postpones the repairs until every client has ended.
	isPermanent bool
	// isRolling lets a replica receive another fault right after a repair, before it has recovered.
	isRolling bool
	// linkDelay is added to all links between replicas until the cluster has recovered from the round.
	linkDelay time.Duration
	// damagesResults damages a result of an earlier round on every replica, before the faults begin.
	damagesResults bool
	// targetPartition, if set, has the targets of all faults on replicas.
	targetPartition string
	partitionEvents []partitionEvent
}

type fault struct {
	kind            *faultKind
	target          targetRule
	start, duration time.Duration
	// seed determines the fault's remaining parameters.
	seed uint64
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit))).Truncate(time.Microsecond)
}

func generateScenario(seed uint64) *scenario {
	random := newRandom(seed)
	generated := &scenario{settings: settings{
		Seed:               seed,
		ReplicaCount:       drawElement(random, 3, 3, 3, 3, 3, 4, 5, 5, 5, 7),
		ShardCount:         drawElement(random, 1, 2, 3, 5),
		ServerCount:        drawElement(random, 4, 4, 8),
		SlotCount:          drawElement(random, 3, 4),
		TimeScale:          drawElement(random, 1.0, 2),
		QuantumTokenCount:  drawElement(random, 32, 64, 256),
		Engine:             drawElement(random, "plain", "plain", "vllm", "sglang"),
		RefuseWhenFull:     random.IntN(2) == 0,
		NetworkLatency:     drawElement(random, 100*time.Microsecond, time.Millisecond, 5*time.Millisecond),
		SyncLatency:        drawElement(random, 200*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		CheckpointInterval: drawElement(random, 300*time.Millisecond, time.Second, 5*time.Second),
		LogRetention:       drawElement(random, time.Second, 3*time.Second, time.Minute),
	}}
	if seed%2 == 1 { // Every body leaves the log, and unused ones are erased within a round.
		generated.Bodies = bodystore.Options{MaxInlineBytes: 1, Retention: 2 * time.Second}
	}
	if seed%4 == 2 { // Every body stays in the log as a delta.
		generated.Bodies = bodystore.Options{MaxInlineBytes: 1, MaxDeltaBytes: 16 << 10}
	}
	if random.IntN(25) == 0 {
		generated.ServerCount, generated.SlotCount = twoCellServerCount, 1
	}
	if random.IntN(6) == 0 { // A cell leases 1.5% of its slots.
		generated.ServerCount, generated.SlotCount = 8, leasingSlotCount
	}
	generated.SidecarCount = drawElement(random, 0, generated.ServerCount/2, generated.ServerCount)
	generated.ExpiresResults, generated.LosesMajority = random.IntN(8) == 0, random.IntN(6) == 0
	if random.IntN(3) == 0 {
		generated.rounds = append(generated.rounds, round{seed: random.Uint64()})
	}
	for index := range roundCount {
		next := generated.generateRound(random)
		next.isPermanent = index == roundCount-1 && !next.isOutage && random.IntN(2) == 0
		next.damagesResults = index > 0 && random.IntN(4) == 0
		generated.rounds = append(generated.rounds, next)
	}
	generated.Kinds = drawElement(random, workload.KindShares{}, workload.GetMixedKindShares(), workload.KindShares{Reasoning: 0.5, ToolCall: 0.5})
	if generated.Engine == simserver.EnginePlain && random.IntN(3) == 0 {
		generated.Engine = simserver.EngineLlamaCpp
	}
	if random.IntN(4) == 0 {
		generated.CheckpointInterval = 0 // The store uses its default.
	}
	return generated
}

func (s *settings) generateRound(random *rand.Rand) round {
	generated := round{seed: random.Uint64(), isOutage: true}
	minority := (s.ReplicaCount - 1) / 2
	replicaFaultCount, serverFaultCount := minority, random.IntN(s.ServerCount/4+1)
	switch random.IntN(14) {
	case 0:
		generated.faults = s.generateClusterPowerLoss(random)
		return generated
	case 1, 2:
		replicaFaultCount += 1 + random.IntN(s.ReplicaCount-minority)
	case 3:
		serverFaultCount = s.ServerCount
	case 4, 5:
		generated.faults, generated.isRolling = s.generateRollingFaults(random), true
		return generated
	default:
		generated.isOutage = false
	}
	if random.IntN(8) == 0 {
		generated.linkDelay = drawLinkDelay(random)
	}
	for len(generated.faults) < replicaFaultCount {
		// No design survives the loss of the data of a majority.
		if next := generateFault(random, replicaFaultKinds); !next.kind.losesData || len(generated.faults) < minority {
			next.target = drawElement(random, anyTarget, shardLeader, cellHost, preemptingShardLeader, preemptingCellHost)
			generated.faults = append(generated.faults, next)
		}
	}
	for range serverFaultCount {
		kinds := serverFaultKinds
		if s.SidecarCount > 0 {
			kinds = drawElement(random, serverFaultKinds, sidecarFaultKinds)
		}
		generated.faults = append(generated.faults, generateFault(random, kinds))
	}
	return generated
}

// generateFault prefers the kinds that -focus names.
func generateFault(random *rand.Rand, kinds []*faultKind) fault {
	isOther := func(kind *faultKind) bool { return !slices.Contains(strings.Split(*focusedFaults, ","), kind.name) }
	if focused := slices.DeleteFunc(slices.Clone(kinds), isOther); len(focused) > 0 && random.IntN(4) > 0 {
		kinds = focused
	}
	return fault{
		kind: drawElement(random, kinds...), target: anyTarget, seed: random.Uint64(),
		start:    time.Second + drawDuration(random, roundDuration/2-time.Second),
		duration: drawDuration(random, drawElement(random, 300*time.Millisecond, 2*time.Second, roundDuration, roundDuration)),
	}
}

func (s *settings) generateClusterPowerLoss(random *rand.Rand) []fault {
	faults := make([]fault, s.ReplicaCount)
	for index := range faults {
		faults[index] = generateFault(random, []*faultKind{powerLoss})
		faults[index].start = faults[0].start
	}
	return faults
}

// generateRollingFaults returns many short faults that follow the leadership from replica to replica.
func (s *settings) generateRollingFaults(random *rand.Rand) (faults []fault) {
	for len(faults) < 3*s.ReplicaCount {
		if next := generateFault(random, replicaFaultKinds); !next.kind.losesData || len(faults) == 0 {
			next.target, next.start, next.duration = shardLeader, drawDuration(random, roundDuration), drawDuration(random, 2*time.Second)
			faults = append(faults, next)
		}
	}
	return faults
}

func (s *scenario) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%+v", s.settings)
	for index, round := range s.rounds {
		fmt.Fprintf(&text, "\nround %d: outage=%t permanent=%t rolling=%t link_delay=%s damage=%t",
			index, round.isOutage, round.isPermanent, round.isRolling, round.linkDelay, round.damagesResults)
		if s.PartitionCount > 0 {
			fmt.Fprintf(&text, " target_partition=%q partition_events=%v", round.targetPartition, round.partitionEvents)
		}
		for _, fault := range round.faults {
			fmt.Fprintf(&text, "\n  at %s for %s: %s (%s)", fault.start, fault.duration, fault.kind.name, fault.target)
		}
	}
	return text.String()
}
