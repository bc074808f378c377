package simulation

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"

	"lengthwise/internal/sidecar"
)

// sidecarHost runs the sidecar of one server. It is a host of its own on the
// simulated network, so that a fault can affect the sidecar without its engine.
type sidecarHost struct {
	server *server
	name   string
	// terminate is SIGTERM.
	terminate context.CancelFunc
	exited    chan struct{}
}

// sidecarFaultKinds crash the server instead if it has no sidecar.
var sidecarFaultKinds = []*faultKind{
	defineSidecarFault("sidecar-crash", func(host *sidecarHost, _ *rand.Rand) repairFunc {
		host.killProcess()
		return host.startProcess
	}),
	defineSidecarFault("sidecar-restart", func(host *sidecarHost, _ *rand.Rand) repairFunc {
		host.terminate()
		<-host.exited
		return host.startProcess
	}),
	defineSidecarFault("sidecar-pause", func(host *sidecarHost, _ *rand.Rand) repairFunc {
		network := host.server.cluster.network
		network.SetPaused(host.name, true)
		return func() { network.SetPaused(host.name, false) }
	}),
	defineSidecarFault("sidecar-partition", (*sidecarHost).disconnectFromSomeReplicas),
}

func defineSidecarFault(name string, inject func(*sidecarHost, *rand.Rand) repairFunc) *faultKind {
	return &faultKind{name: name, injectIntoServer: func(s *server, random *rand.Rand) repairFunc {
		if s.sidecar == nil {
			s.killProcess()
			return s.startProcess
		}
		return inject(s.sidecar, random)
	}}
}

func (host *sidecarHost) getAddress() string { return host.name + ":8100" }

func (host *sidecarHost) startProcess() {
	c := host.server.cluster
	c.network.SetSilent(host.name, false)
	listener, err := c.network.Listen(host.getAddress())
	if !c.checkNoError(err) {
		return
	}
	started := sidecar.New(sidecar.Options{
		EngineAddress: host.server.getAddress(), Dial: c.network.NewDialer(host.name),
		Logger: c.logger.With(slog.String("sidecar", host.name)),
	})
	// A sidecar outlives c.ctx, because the replicas drain first.
	ctx, terminate := context.WithCancel(context.WithoutCancel(c.ctx))
	exited := make(chan struct{})
	host.terminate, host.exited = terminate, exited
	c.processes.Go(func() {
		defer close(exited)
		defer terminate()
		_ = started.Serve(ctx, listener) // Serve fails when killProcess closes the listener.
	})
}

func (host *sidecarHost) killProcess() { host.server.cluster.network.Crash(host.name) }

func (host *sidecarHost) disconnectFromSomeReplicas(random *rand.Rand) repairFunc {
	c := host.server.cluster
	var names []string
	for _, index := range random.Perm(len(c.replicas))[:1+random.IntN(len(c.replicas)-1)] {
		names = append(names, c.replicas[index].Name)
	}
	return c.partitions.addPartition(partition{sources: []string{host.name}, destinations: names})
}

// mayLoseGenerations reports whether a fault of the round can end an attempt. With a sidecar
// beside every server, only a fault of a server, or of the network to it, can.
func (c *cluster) mayLoseGenerations(current round) bool {
	return c.SidecarCount < c.ServerCount || slices.ContainsFunc(current.faults, func(planned fault) bool {
		return planned.kind.injectIntoServer != nil || planned.kind == serverPartition
	})
}
