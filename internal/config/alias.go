package config

import (
	"maps"
	"slices"
	"strings"
)

// maxModelNameBytes is the longest model name that a request may contain (openai.MaxModelBytes).
const maxModelNameBytes = 256

// Alias is a further name for one model, or for several that divide its conversations by weight.
type Alias struct {
	// Name may end in "*", and then stands for every otherwise unknown name with that prefix.
	Name string `yaml:"name"`
	// Model abbreviates a single target. After parsing it is empty.
	Model   string        `yaml:"model,omitempty"`
	Targets []AliasTarget `yaml:"targets,omitempty"`
	// Fallbacks lists, in order, the models that take a request which its target refuses or cannot hold.
	Fallbacks []string `yaml:"fallbacks,omitempty"`
}

// AliasTarget names a pool's model or one of its adapters.
type AliasTarget struct {
	Model  string  `yaml:"model"`
	Weight float64 `yaml:"weight" minimum:"0"`
}

// validateModelNames checks the adapters and the aliases, and expands Alias.Model.
func (d *document) validateModelNames(config *Config) {
	keyByModel := map[string]string{}
	for index, pool := range config.Pools {
		keyByModel[pool.Model] = formatElementKey("pools", index) + ".model"
	}
	for poolIndex, pool := range config.Pools {
		key := formatElementKey("pools", poolIndex) + ".adapters"
		for index, adapter := range pool.Adapters {
			d.validateModelName(keyByModel, formatElementKey(key, index), adapter)
		}
	}
	models, keyByAlias := slices.Sorted(maps.Keys(keyByModel)), map[string]string{}
	for index := range config.Aliases {
		key, alias := formatElementKey("aliases", index), &config.Aliases[index]
		d.validateModelName(keyByAlias, key+".name", alias.Name)
		if strings.Contains(strings.TrimSuffix(alias.Name, "*"), "*") {
			d.reportError(key+".name", `expected "*" only as the last character, found %q`, alias.Name)
		}
		switch {
		case (alias.Model == "") == (len(alias.Targets) == 0):
			d.reportError(key, "exactly one of model and targets is required")
		case alias.Model != "":
			d.checkModelExists(key+".model", alias.Model, models)
			alias.Model, alias.Targets = "", []AliasTarget{{Model: alias.Model, Weight: 1}}
		default:
			d.validateAliasTargets(key+".targets", alias.Targets, models)
		}
		keyByFallback := map[string]string{}
		for index, fallback := range alias.Fallbacks {
			d.checkModelExists(formatElementKey(key+".fallbacks", index), fallback, models)
			d.checkUnique(keyByFallback, formatElementKey(key+".fallbacks", index), fallback)
		}
		d.checkSingleForwardedModel(key, alias, config.Pools)
	}
}

// checkSingleForwardedModel keeps one name from yielding the vectors or scores of several models, which a client
// would compare without any error.
func (d *document) checkSingleForwardedModel(key string, alias *Alias, pools []Pool) {
	models := slices.Clone(alias.Fallbacks)
	for _, target := range alias.Targets {
		if target.Weight > 0 {
			models = append(models, target.Model)
		}
	}
	for _, pool := range pools {
		isInPool := func(model string) bool { return model == pool.Model || slices.Contains(pool.Adapters, model) }
		if len(models) > 1 && pool.GetEndpoint().IsForwarded() && slices.ContainsFunc(models, isInPool) {
			d.reportError(key, "expected %q as the only model, because its pool has type %s", pool.Model, pool.Type)
		}
	}
}

func (d *document) validateModelName(keyByName map[string]string, key, name string) {
	if name == "" || len(name) > maxModelNameBytes {
		d.reportError(key, "expected a name of 1 to %d bytes, found %d bytes", maxModelNameBytes, len(name))
		return
	}
	d.checkUnique(keyByName, key, name)
}

func (d *document) validateAliasTargets(key string, targets []AliasTarget, models []string) {
	keyByModel := map[string]string{}
	for index, target := range targets {
		targetKey := formatElementKey(key, index)
		d.checkModelExists(targetKey+".model", target.Model, models)
		d.checkUnique(keyByModel, targetKey+".model", target.Model)
		if !d.hasKey(targetKey + ".weight") {
			d.reportError(targetKey+".weight", "a weight is required; 0 gives the target no requests")
		}
	}
	if !slices.ContainsFunc(targets, func(target AliasTarget) bool { return target.Weight > 0 }) {
		d.reportError(key, "expected at least one weight above 0")
	}
}

func (d *document) checkModelExists(key, model string, models []string) {
	if len(models) > 0 && !slices.Contains(models, model) {
		d.reportError(key, "%q is neither a pool's model nor an adapter; %s", model, suggestChoice(model, models))
	}
}
