package gateway

import (
	"context"
	"slices"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
)

func (replica *replica) openCatalog() (err error) {
	replica.catalog, err = catalogservice.New(catalogservice.Options{
		Store:       replica.store,
		Transport:   replica.transport,
		GetLeader:   replica.node.GetLeader,
		ReadBarrier: replica.node.ReadBarrier,
		Commit: func(ctx context.Context, shard int, term uint64, change *request.CatalogChange) error {
			return replica.executor.CommitCatalogChange(ctx, shard, term, change)
		},
		GetIdentity: replica.getPartitionIdentity,
		ReportCells: replica.reportCells,
		Logger:      replica.options.Logger,
	})
	if err == nil {
		replica.addCleanup(replica.catalog.Close)
	}
	return err
}

// leadershipObservers passes each change to its elements in order.
type leadershipObservers []replication.LeadershipObserver

func (observers leadershipObservers) OnLeadershipAcquired(shard int, term uint64) {
	for _, observer := range observers {
		observer.OnLeadershipAcquired(shard, term)
	}
}

func (observers leadershipObservers) OnLeadershipLost(shard int, term uint64) {
	for _, observer := range observers {
		observer.OnLeadershipLost(shard, term)
	}
}

// serverProber implements controller.Prober.
type serverProber struct {
	*probe.Prober
	checker *health.Checker
}

func (prober serverProber) CheckHealth(ctx context.Context, serverURL string) error {
	return prober.checker.CheckHealth(ctx, serverURL, "")
}

// listControlledPools describes every open pool to the catalog's controller.
func (pools *poolSet) listControlledPools(
	secrets config.Secrets, lookupHost source.LookupHost, leases *registration.Table,
) (listed []controller.Pool) {
	for _, pool := range pools.listPools() {
		poolConfig := pool.config.Load()
		checkProfile := func(described profile.Profile) error {
			return poolConfig.CheckCacheIsolation(secrets, described)
		}
		listed = append(listed, controller.Pool{
			Config: poolConfig, Sources: source.ListSources(poolConfig, lookupHost, leases), IsRemoved: !pool.isServing.Load(),
			Prober: serverProber{pool.prober, pool.enginePool.GetChecker()}, CheckProfile: checkProfile,
		})
	}
	return listed
}

// followCatalog applies the newest catalog after each change, so it may skip versions.
func (replica *replica) followCatalog(ctx context.Context) {
	for {
		select {
		case <-replica.catalog.Changed():
			replica.updateTopology(func(*topologyState) bool { return false })
			replica.partitions.FollowCatalog()
		case <-ctx.Done():
			return
		}
	}
}

// hasOtherSources reports whether the catalog follows another configuration of a pool's sources than this replica's.
func (replica *replica) hasOtherSources() bool {
	return slices.ContainsFunc(replica.getConfig().Pools, func(pool config.Pool) bool {
		stored := replica.catalog.GetCatalog().FindPool(pool.Model)
		return stored != nil && stored.SourceDigest != source.ComputeDigest(&pool)
	})
}

func (replica *replica) findContextLength(model string) int {
	if view := replica.partitions.GetView(); view.Layout != nil {
		return view.FindContextLength(model)
	}
	return replica.catalog.GetCatalog().FindPool(model).FindContextLength()
}

// findServer returns nil for a server that the locally applied catalog lacks.
func (replica *replica) findServer(model, url string) *catalog.Server {
	return replica.catalog.GetCatalog().FindPool(model).FindServer(url)
}
