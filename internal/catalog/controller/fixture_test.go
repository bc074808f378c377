package controller

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/partition"
	"lengthwise/internal/testing/testutil"
)

const (
	testModel       = "chat"
	testSlotCount   = 4
	commitTime      = 5 * time.Millisecond
	descriptionTime = 300 * time.Millisecond
	// settleTime covers a poll, an election and a description.
	settleTime = 3 * time.Second

	first, second, third = "http://first", "http://second", "http://third"
)

// fakeServer is the process at one URL. A URL without one refuses connections.
type fakeServer struct {
	identity profile.Identity
	// hiddenModel is the name that only a description reveals.
	hiddenModel string
	// isSilent drops every packet.
	isSilent bool
	// healthError fails each health check, and descriptionError each description.
	healthError, descriptionError error
}

// fakeSource reports what the test sends, and starts each watch with the whole list.
type fakeSource struct {
	name    string
	fixture *fixture
	updates chan source.Update
	// These are guarded by the fixture's mutex. endpoints is nil while the source fails.
	endpoints map[string]source.Endpoint
}

// fixture is a controller with fake servers, whose catalog passes through its stored form.
type fixture struct {
	t          *testing.T
	identity   partition.Identity
	snapshot   atomic.Pointer[catalog.Catalog]
	controller *Controller
	pools      []Pool
	legacy     map[string]settings.ServerOverride
	// main is the source of the first pool.
	main *fakeSource

	mutex                         sync.Mutex
	servers                       map[string]fakeServer
	load                          Load
	probeOptions                  string
	descriptionCounts             map[string]int
	pollCount, maxRowCount        int
	runningCount, maxRunningCount int
}

// runTest gives test a fixture with one pool and a running controller.
func runTest(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, partition.Identity{IsOriginal: true})
		defer func() { f.controller.Close() }()
		test(f)
	})
}

func startFixture(t *testing.T, identity partition.Identity) *fixture {
	f := &fixture{t: t, identity: identity, servers: map[string]fakeServer{}, descriptionCounts: map[string]int{}}
	f.main = f.newSource("main")
	f.addPool(testModel, f.main)
	f.replaceController()
	return f
}

func (f *fixture) addPool(model string, sources ...source.Source) {
	f.pools = append(f.pools, Pool{
		Config: &config.Pool{Model: model, Slots: 16}, Sources: sources, Prober: f,
		CheckProfile: func(profile.Profile) error { return nil },
	})
}

// replaceController acts like a change of the leader.
func (f *fixture) replaceController() {
	if f.controller != nil {
		f.controller.Close()
	}
	f.controller = Start(f.t.Context(), Options{
		Name: "gw1", Identity: f.identity,
		GetCatalog: f.snapshot.Load, Commit: f.commit, Logger: slog.New(slog.DiscardHandler),
		MeasureLoad: func() (load Load) {
			f.runLocked(func() { load = f.load })
			return load
		},
		ListLegacyServers: func(string) map[string]settings.ServerOverride { return f.legacy },
	})
	f.reloadPools()
}

func (f *fixture) reloadPools() {
	testutil.RequireNoError(f.t, f.controller.SetPools(f.t.Context(), f.pools))
	time.Sleep(10 * commitTime)
}

func (f *fixture) runLocked(action func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	action()
}

func (f *fixture) commit(ctx context.Context, delta catalog.Delta) error {
	rows := delta.EncodeRows()
	decoded, err := catalog.DecodeRows(delta.Version, rows)
	if !timing.Sleep(ctx, commitTime) || err != nil {
		return cmp.Or(err, ctx.Err())
	}
	testutil.ExpectEqual(f.t, "committed version", f.snapshot.Load().GetVersion()+1, delta.Version)
	f.snapshot.Store(f.snapshot.Load().Apply(decoded))
	f.runLocked(func() { f.maxRowCount = max(f.maxRowCount, len(rows)) })
	return nil
}

func (f *fixture) findServer(ctx context.Context, url string) (server fakeServer, err error) {
	exists := false
	f.runLocked(func() { server, exists = f.servers[url] })
	switch {
	case !exists:
		return server, syscall.ECONNREFUSED
	case server.isSilent:
		<-ctx.Done()
		return server, health.ErrUnreachable
	}
	return server, nil
}

func (f *fixture) CheckHealth(ctx context.Context, url string) error {
	f.runLocked(func() { f.pollCount++ })
	server, err := f.findServer(ctx, url)
	return cmp.Or(err, server.healthError)
}

func (f *fixture) Identify(ctx context.Context, url string) (profile.Identity, error) {
	server, err := f.findServer(ctx, url)
	return server.identity, err
}

func (f *fixture) Describe(ctx context.Context, url string, identity profile.Identity) (profile.Description, error) {
	f.runLocked(func() {
		f.descriptionCounts[url]++
		f.runningCount++
		f.maxRunningCount = max(f.maxRunningCount, f.runningCount)
	})
	defer f.runLocked(func() { f.runningCount-- })
	timing.Sleep(ctx, descriptionTime)
	server, err := f.findServer(ctx, url)
	described := profile.Profile{
		Engine: identity.Engine, Model: cmp.Or(identity.Model, server.hiddenModel), Revision: identity.Revision,
		SamplingDefaults: f.DescribeOptions(),
	}
	return profile.Description{Profile: described}, cmp.Or(ctx.Err(), err, server.descriptionError)
}

func (f *fixture) DescribeOptions() (options string) {
	f.runLocked(func() { options = f.probeOptions })
	return options
}

func (f *fixture) countDescriptions(url string) (count int) {
	f.runLocked(func() { count = f.descriptionCounts[url] })
	return count
}

// startServers replaces the processes at urls. instance may be empty.
func (f *fixture) startServers(model, instance string, urls ...string) {
	for _, url := range urls {
		f.setServer(url, fakeServer{identity: profile.Identity{Engine: profile.EngineGeneric, Model: model,
			Instance: instance}})
	}
}

func (f *fixture) setServer(url string, server fakeServer) {
	f.runLocked(func() { f.servers[url] = server })
}

// stopServers ends the processes at urls, and reports that as their cell would.
func (f *fixture) stopServers(urls ...string) {
	f.runLocked(func() {
		for _, url := range urls {
			delete(f.servers, url)
		}
	})
	f.reportOutages(urls...)
}

// interruptNetwork makes a server silent for a while, and reports that as its cell would.
func (f *fixture) interruptNetwork(url string) {
	server, _ := f.findServer(f.t.Context(), url)
	f.setServer(url, fakeServer{isSilent: true})
	f.reportOutages(url)
	f.setServer(url, server)
}

func (f *fixture) reportOutages(urls ...string) {
	var outages []Outage
	for _, url := range urls {
		outages = append(outages, Outage{ServerKey: ServerKey{testModel, url}, Epoch: f.getEntry(url).Epoch})
	}
	testutil.RequireNoError(f.t, f.controller.ReportOutages(f.t.Context(), outages))
	time.Sleep(2 * settleTime)
}

func (f *fixture) setLoad(slotCounts map[ServerKey]int) {
	load := Load{SlotCounts: slotCounts, LiveModels: map[string]bool{}}
	for server := range slotCounts {
		load.LiveModels[server.Model] = true
	}
	f.runLocked(func() { f.load = load })
	time.Sleep(loadInterval)
}

func (f *fixture) getPool() *catalog.Pool { return f.snapshot.Load().FindPool(testModel) }

func (f *fixture) getEntry(url string) catalog.Server {
	return *cmp.Or(f.getPool().FindEntry(url), &catalog.Server{})
}

func (f *fixture) changeServers(change settings.Change) error {
	err := change.Normalize([]string{testModel, "batch"})
	if err == nil {
		_, err = f.controller.ChangeServers(f.t.Context(), ServerChange{Change: change})
	}
	return err
}

// formatServers returns, for example, "first second:down third:draining".
func formatServers(pool *catalog.Pool) string {
	var texts []string
	for server := range pool.ListServers() {
		text := strings.TrimPrefix(server.URL, "http://")
		if server.Slots != testSlotCount {
			text += fmt.Sprintf("/%d", server.Slots)
		}
		if server.IsDraining {
			text += ":draining"
		} else if server.State != catalog.InService {
			text += ":" + string(server.State)
		}
		texts = append(texts, text)
	}
	return strings.Join(texts, " ")
}

// expectServers waits for settleTime.
func (f *fixture) expectServers(expected string) {
	f.t.Helper()
	time.Sleep(settleTime)
	testutil.ExpectEqual(f.t, "servers", expected, formatServers(f.getPool()))
}

func (f *fixture) newSource(name string) *fakeSource {
	return &fakeSource{name: name, fixture: f, updates: make(chan source.Update),
		endpoints: map[string]source.Endpoint{}}
}

func (fake *fakeSource) GetName() string { return fake.name }

func (fake *fakeSource) Watch(ctx context.Context, report func(source.Update)) {
	var update source.Update
	fake.fixture.runLocked(func() {
		if fake.endpoints == nil {
			update.Err = syscall.ETIMEDOUT
		}
		for endpoint := range maps.Values(fake.endpoints) {
			update.Endpoints = append(update.Endpoints, endpoint)
		}
	})
	for {
		report(update)
		select {
		case update = <-fake.updates:
		case <-ctx.Done():
			return
		}
	}
}

func (fake *fakeSource) sendUpdate(update source.Update) {
	fake.fixture.runLocked(func() {
		if update.Err != nil {
			fake.endpoints = nil
		} else if fake.endpoints == nil {
			fake.endpoints = map[string]source.Endpoint{}
		}
		for _, endpoint := range update.Endpoints {
			fake.endpoints[endpoint.URL] = endpoint
		}
		for _, url := range update.DeletedURLs {
			delete(fake.endpoints, url)
		}
	})
	fake.updates <- update
	time.Sleep(2 * commitTime)
}

func (fake *fakeSource) listServers(urls ...string) {
	var update source.Update
	for _, url := range urls {
		update.Endpoints = append(update.Endpoints,
			source.Endpoint{Server: config.Server{URL: url, Slots: testSlotCount}})
	}
	fake.sendUpdate(update)
}

func (fake *fakeSource) unlistServers(urls ...string) {
	fake.sendUpdate(source.Update{DeletedURLs: urls})
}

// addServers starts and lists servers of the pool's own model, and waits until they are in service.
func (f *fixture) addServers(urls ...string) {
	f.startServers(testModel, "", urls...)
	f.main.listServers(urls...)
	time.Sleep(settleTime)
}
