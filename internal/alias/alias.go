// Package alias resolves the model names that are not simply a pool's: aliases and adapters. A resolution depends
// only on the configuration and the request, so every replica reaches the same one without shared state.
package alias

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/config"
)

// Target is where a request runs.
type Target struct {
	// Pool is the model of the pool whose scheduler and servers run the request.
	Pool string
	// Model is the name that the server receives: Pool, or one of its adapters.
	Model string
}

type weightedTarget struct {
	Target
	weight float64
}

// Route holds the targets of one name. It has at least one, and all have a positive weight.
type Route []weightedTarget

// Table is immutable. A nil Table has no names.
type Table struct {
	routeByName map[string]Route
	// names omits the patterns, and patterns holds them, the longest first.
	names, patterns []string
}

// NewTable returns nil if the parsed configuration has neither aliases nor adapters.
func NewTable(configuration *config.Config) *Table {
	table, poolByModel := &Table{routeByName: map[string]Route{}}, map[string]string{}
	for _, pool := range configuration.Pools {
		poolByModel[pool.Model] = pool.Model
		for _, adapter := range pool.Adapters {
			poolByModel[adapter] = pool.Model
			table.addRoute(adapter, Route{{Target{pool.Model, adapter}, 1}})
		}
	}
	for _, alias := range configuration.Aliases {
		var route Route
		for _, target := range alias.Targets {
			if target.Weight > 0 {
				route = append(route, weightedTarget{Target{poolByModel[target.Model], target.Model}, target.Weight})
			}
		}
		table.addRoute(alias.Name, route)
	}
	if len(table.routeByName) == 0 {
		return nil
	}
	slices.SortStableFunc(table.patterns, func(left, right string) int { return len(right) - len(left) })
	return table
}

func (table *Table) addRoute(name string, route Route) {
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

// FindRoute returns nil if name is unknown, or is a pool's model that no alias of that exact name replaces.
func (table *Table) FindRoute(name string, isPoolModel bool) Route {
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
func (route Route) SelectTarget(conversationKey uint64) (selected Target) {
	smallestVariate := math.Inf(1)
	for index, target := range route {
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
