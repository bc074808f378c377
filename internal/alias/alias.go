// Package alias resolves the model names that are not simply a pool's: aliases and adapters. A resolution depends
// only on the configuration and the request, so every replica reaches the same one without shared state.
package alias

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/config"
	"lengthwise/internal/request"
)

// Target is where a request runs.
type Target struct {
	// Pool is the model of the pool whose scheduler and servers run the request.
	Pool string
	// Model is Pool, or one of its adapters.
	Model string
	// UpstreamModel is set if the servers know Model under another name.
	UpstreamModel string
	// Endpoint is the only one of an embedding or rerank pool, and otherwise request.Endpoint_CHAT.
	Endpoint request.Endpoint
}

// GetServerName returns the name that the server receives.
func (target Target) GetServerName() string { return cmp.Or(target.UpstreamModel, target.Model) }

type weightedTarget struct {
	Target
	weight float64
}

// Route tells where the requests for one name run.
type Route struct {
	// Targets has at least one element, and all have a positive weight.
	Targets []weightedTarget
	// Fallbacks follow the selected target, in this order.
	Fallbacks []Target
}

func newSingleRoute(target Target) *Route { return &Route{Targets: []weightedTarget{{target, 1}}} }

// Table is immutable. A nil Table has no names.
type Table struct {
	routeByName map[string]*Route
	// names omits the patterns, and patterns holds them, the longest first.
	names, patterns []string
}

// NewTable returns nil if the parsed configuration has only generation pools under their own names.
func NewTable(configuration *config.Config) *Table {
	table, targetByModel := &Table{routeByName: map[string]*Route{}}, map[string]Target{}
	for _, pool := range configuration.Pools {
		endpoint := pool.GetEndpoint()
		targetByModel[pool.Model] = Target{pool.Model, pool.Model, pool.UpstreamModel, endpoint}
		if pool.UpstreamModel != "" || endpoint.IsForwarded() {
			table.routeByName[pool.Model] = newSingleRoute(targetByModel[pool.Model])
		}
		for _, adapter := range pool.Adapters {
			targetByModel[adapter] = Target{Pool: pool.Model, Model: adapter, Endpoint: endpoint}
			table.addRoute(adapter, newSingleRoute(targetByModel[adapter]))
		}
	}
	for _, alias := range configuration.Aliases {
		route := &Route{}
		for _, target := range alias.Targets {
			if target.Weight > 0 {
				route.Targets = append(route.Targets, weightedTarget{targetByModel[target.Model], target.Weight})
			}
		}
		for _, fallback := range alias.Fallbacks {
			route.Fallbacks = append(route.Fallbacks, targetByModel[fallback])
		}
		table.addRoute(alias.Name, route)
	}
	if len(table.routeByName) == 0 {
		return nil
	}
	slices.SortStableFunc(table.patterns, func(left, right string) int { return len(right) - len(left) })
	return table
}

func (table *Table) addRoute(name string, route *Route) {
	if table.routeByName[name] = route; strings.HasSuffix(name, "*") {
		table.patterns = append(table.patterns, name)
	} else {
		table.names = append(table.names, name)
	}
}

// AppendNames returns poolModels, which it does not modify, followed by the other names that a client can list.
func (table *Table) AppendNames(poolModels []string) []string {
	if table == nil {
		return poolModels
	}
	names := slices.Clip(poolModels)
	for _, name := range table.names {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// FindRoute returns nil if name is unknown, or is a generation pool's model that reaches its servers unchanged.
func (table *Table) FindRoute(name string, isPoolModel bool) *Route {
	if table == nil {
		return nil
	}
	if route := table.routeByName[name]; route != nil || isPoolModel {
		return route
	}
	for _, pattern := range table.patterns {
		if strings.HasPrefix(name, strings.TrimSuffix(pattern, "*")) {
			return table.routeByName[pattern]
		}
	}
	return nil
}

// SelectTarget uses weighted rendezvous hashing: each target draws an exponential variate with its weight as the
// rate, and the smallest wins. Raising one weight therefore moves conversations only to that target.
func (route *Route) SelectTarget(conversationKey uint64) (selected Target) {
	smallestVariate := math.Inf(1)
	for index, target := range route.Targets {
		var digest xxhash.Digest
		digest.ResetWithSeed(conversationKey)
		_, _ = digest.WriteString(target.Model) // Documented never to fail.
		uniform := (float64(digest.Sum64()>>12) + 0.5) / (1 << 52)
		if variate := -math.Log(uniform) / target.weight; index == 0 || variate < smallestVariate {
			selected, smallestVariate = target.Target, variate
		}
	}
	return selected
}

// ListTargets returns selected, followed by the other fallbacks.
func (route *Route) ListTargets(selected Target) []Target {
	targets := append(make([]Target, 0, 1+len(route.Fallbacks)), selected)
	for _, fallback := range route.Fallbacks {
		if fallback != selected {
			targets = append(targets, fallback)
		}
	}
	return targets
}
