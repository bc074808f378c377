package simulation

import (
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/tools/simserver"
)

// server is one generation server host. At most one fault at a time operates on it.
type server struct {
	cluster    *cluster
	name       string
	process    *simserver.Server
	isTargeted atomic.Bool
	// sidecar is nil for a plain server.
	sidecar *sidecarHost
	// contextLength is simserver.Options.ContextLength.
	contextLength int
	// maxInputTokenCount is simserver.Options.MaxInputTokenCount.
	maxInputTokenCount int
	// ignoresContinuation selects simserver.ContinuationIgnore.
	ignoresContinuation bool
	// dropsReasoning selects simserver.PrefillDropsReasoning for every form of reasoning.
	dropsReasoning bool
}

var serverFaultKinds = []*faultKind{
	{name: "server-crash", injectIntoServer: func(s *server, _ *rand.Rand) repairFunc {
		s.killProcess()
		return s.startProcess
	}},
	{name: "server-power-loss", injectIntoServer: func(s *server, _ *rand.Rand) repairFunc {
		for _, name := range s.listHostNames() {
			s.cluster.network.SetSilent(name, true)
		}
		s.killHost()
		return s.startHost
	}},
	defineServerFault("server-hang", func(*rand.Rand) simserver.Faults { return simserver.Faults{Hang: true} }),
	defineServerFault("server-slow", func(random *rand.Rand) simserver.Faults {
		return simserver.Faults{SlowdownFactor: drawElement(random, 3.0, 10, 100)}
	}),
	defineServerFault("server-error", func(random *rand.Rand) simserver.Faults {
		return simserver.Faults{ErrorStatus: drawElement(random, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable)}
	}),
	defineServerFault("server-cut", func(random *rand.Rand) simserver.Faults {
		return simserver.Faults{CutAfterTokenCount: 1 + random.IntN(30), CutMode: drawElement(random, simserver.ListCutModes()...)}
	}),
	defineServerFault("server-late-release", func(*rand.Rand) simserver.Faults { return simserver.Faults{ReleaseDelay: 3 * time.Second} }),
}

func defineServerFault(name string, drawFaults func(*rand.Rand) simserver.Faults) *faultKind {
	return &faultKind{name: name, injectIntoServer: func(s *server, random *rand.Rand) repairFunc {
		s.cluster.checkNoError(s.process.SetFaults(drawFaults(random)))
		return func() { s.cluster.checkNoError(s.process.SetFaults(simserver.Faults{})) }
	}}
}

func (s *server) getAddress() string { return s.name + ":8000" }

func (s *server) getPoolURL() string {
	if s.sidecar != nil {
		return "sidecar://" + s.sidecar.getAddress()
	}
	return "http://" + s.getAddress()
}

func (s *server) listHostNames() []string {
	if s.sidecar != nil {
		return []string{s.name, s.sidecar.name}
	}
	return []string{s.name}
}

// startHost starts the engine and its sidecar.
func (s *server) startHost() {
	s.startProcess()
	if s.sidecar != nil {
		s.sidecar.startProcess()
	}
}

func (s *server) killHost() {
	if s.sidecar != nil {
		s.sidecar.killProcess()
	}
	s.killProcess()
}

func (s *server) startProcess() {
	s.cluster.network.SetSilent(s.name, false)
	s.cluster.checkNoError(s.listenAndServe())
}

func (s *server) listenAndServe() error {
	c, quirks := s.cluster, s.cluster.quirks
	if s.ignoresContinuation {
		quirks.Continuation = simserver.ContinuationIgnore
	}
	if dropped := simserver.PrefillDropsReasoning; s.dropsReasoning {
		quirks.Prefill = simserver.PrefillEffects{OpenField: dropped, ClosedField: dropped, OpenMarker: dropped, ClosedMarker: dropped}
	}
	started, err := simserver.New(simserver.Options{
		Name: s.name, SlotCount: c.SlotCount, RefuseWhenFull: c.RefuseWhenFull, TimeScale: c.TimeScale, Quirks: quirks, Log: c.attemptLog,
		ContextLength: s.contextLength, MaxInputTokenCount: s.maxInputTokenCount,
	})
	if err != nil {
		return err
	}
	s.process = started
	listener, err := c.network.Listen(s.getAddress())
	if err == nil {
		c.processes.Go(func() { _ = started.Serve(listener) }) // Serve fails when killProcess closes the listener.
	}
	return err
}

func (s *server) killProcess() {
	s.cluster.network.Crash(s.name)
	s.cluster.checkNoError(s.process.Close())
}

// findCell returns the index of the catalog's cell that s has while the pool has its first servers.
func (c *cluster) findCell(s *server) int {
	spec := catalog.PoolSpec{}
	for _, listed := range c.servers {
		spec.Servers = append(spec.Servers, catalog.Server{URL: listed.getPoolURL(), Slots: 1})
	}
	return catalog.Build(spec).FindPool("").FindServer(s.getPoolURL()).Cell
}

// keepIdentity lets handler replace the process of s unnoticed, by answering with the same list of models.
func (s *server) keepIdentity(handler http.Handler) http.Handler {
	const modelsPath = "/v1/models"
	models, err := s.cluster.fetchBody(httpCall{address: s.getAddress(), path: modelsPath}, callTimeout)
	s.cluster.requireNoError(err)
	return http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if call.URL.Path == modelsPath {
			_, _ = writer.Write(models) // The gateway may have closed the connection.
		} else {
			handler.ServeHTTP(writer, call)
		}
	})
}
