package gateway

import (
	"lengthwise/internal/engine"
	"lengthwise/internal/runner"
)

func (replica *replica) openRunners() error {
	replica.runners = runner.NewDirectory(runner.DirectoryOptions{
		Name:        replica.addresses.Name,
		GetPool:     replica.pools.findEnginePool,
		Descriptors: replica.options.Descriptors,
	})
	replica.addCleanup(replica.runners.Close)
	return nil
}

// findEnginePool returns nil for an unknown model.
func (pools *poolSet) findEnginePool(model string) *engine.Pool {
	if found := pools.findPool(model); found != nil {
		return found.enginePool
	}
	return nil
}
