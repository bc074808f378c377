// Package demo compares first come, first served with the default policy on two
// real local clusters. Both receive the same seeded arrivals, a burst of long
// reports and a replica crash at the same time, and package checker judges both runs.
package demo

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// The defaults let both clusters finish within a minute on two cores.
const (
	DefaultServerCount = 2
	DefaultTimeScale   = 12.0
)

// minGatewayCount is the smallest cluster that keeps its majority through the crash.
const minGatewayCount = 3

// Options configures Run.
type Options struct {
	// Cluster describes each of the two clusters. Run replaces its EditConfig.
	Cluster devcluster.Options
	// Each line of Input starts another round with the next seed. Run returns at the end of Input.
	Input  io.Reader
	Output io.Writer
}

// comparison holds the FCFS variant and then the default one.
type comparison struct {
	variants  [2]*variant
	timeScale float64
	// scale is the pool's size relative to the reference pool.
	scale  float64
	output io.Writer
}

// Run plays rounds until options.Input or ctx ends. It fails if a cluster breaks a promise.
func Run(ctx context.Context, options Options) (err error) {
	cluster := options.Cluster
	if cluster.GatewayCount != 0 && cluster.GatewayCount < minGatewayCount {
		return fmt.Errorf("gateway count=%d, expected at least %d because the demo kills one replica", cluster.GatewayCount, minGatewayCount)
	}
	cluster.ServerCount, cluster.TimeScale = cmp.Or(cluster.ServerCount, DefaultServerCount), cmp.Or(cluster.TimeScale, DefaultTimeScale)
	slotCount := cluster.ServerCount * cmp.Or(cluster.SlotCount, simserver.DefaultSlotCount)
	c := &comparison{
		variants: newVariants(), timeScale: cluster.TimeScale, output: options.Output,
		scale: float64(slotCount) / (workload.ReferenceServerCount * workload.ReferenceSlotCount),
	}
	// The default policy starts first, so that it gets the default ports.
	for _, current := range []*variant{c.variants[1], c.variants[0]} {
		if err := current.startCluster(ctx, cluster); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, current.cluster.Close()) }()
	}
	c.printIntroduction(slotCount)
	lines := bufio.NewScanner(options.Input)
	for seed := uint64(1); ; seed++ {
		if err := c.playRound(ctx, seed); err != nil {
			return err
		}
		fmt.Fprintln(c.output, "\nThe dashboards are still live. Press Enter to play the next seed, or Ctrl-C to stop.")
		if !waitForLine(ctx, lines) {
			return nil
		}
	}
}

// waitForLine returns false at the end of the input or of ctx. In the second case the read stays blocked.
func waitForLine(ctx context.Context, lines *bufio.Scanner) bool {
	scanResult := make(chan bool, 1)
	go func() { scanResult <- lines.Scan() }()
	select {
	case hasLine := <-scanResult:
		return hasLine
	case <-ctx.Done():
		return false
	}
}

func (c *comparison) playRound(ctx context.Context, seed uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	arrivals, startTime := c.buildWorkload(seed), time.Now().Add(startDelay)
	var loads errgroup.Group
	for _, current := range c.variants {
		loads.Go(func() error { return current.sendLoad(ctx, arrivals, startTime) })
	}
	scenarioError := make(chan error, 1)
	go func() {
		defer cancel()
		scenarioError <- c.runScenario(ctx, startTime)
	}()
	loadError := loads.Wait()
	cancel()
	if err := cmp.Or(<-scenarioError, loadError); err != nil {
		return err
	}
	c.printSummary(seed)
	return errors.Join(c.variants[0].checkResult(), c.variants[1].checkResult())
}
