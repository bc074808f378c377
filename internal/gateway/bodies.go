package gateway

import (
	"context"
	"time"

	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/datadirectory"
	"lengthwise/internal/request"
)

func (replica *replica) openBodies() (err error) {
	options := replica.options.Bodies
	options.Directory, options.FS = replica.directory.getReplicaPath(datadirectory.Bodies), replica.directory.fs
	options.Transport, options.Cluster, options.Logger = replica.transport, replica.node, replica.options.Logger
	for _, shard := range replica.store.GetShards() {
		options.Shards = append(options.Shards, shard)
	}
	if replica.bodies, err = bodystore.Open(options); err == nil {
		replica.addCleanup(replica.bodies.Close)
	}
	return err
}

// loadBody is the learners' Options.LoadBody. They start before the body store, but call it only for an applied request.
func (replica *replica) loadBody(ctx context.Context, spec *request.Spec) ([]byte, error) {
	return replica.bodies.Load(ctx, spec)
}

// loadPresentation is the store's Options.LoadPresentation.
func (replica *replica) loadPresentation(ctx context.Context, spec *request.Spec) ([]byte, error) {
	return replica.bodies.LoadPresentation(ctx, spec)
}

// completeBodies is the step of a drain that makes the data directory a complete backup.
func (replica *replica) completeBodies(deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if err := replica.bodies.FetchBeforeExit(ctx); err != nil {
		replica.options.Logger.Warn("the data directory may lack request bodies, and is no complete backup", "error", err)
	}
}
