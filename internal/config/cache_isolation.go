package config

import (
	"errors"
	"fmt"

	"lengthwise/internal/catalog/profile"
)

const isolationRemedy = "set the pool's cache_isolation to assume if its prefix caches are off or may be shared"

// HasSeveralCallers reports whether the API keys belong to more than one caller.
func (s Secrets) HasSeveralCallers() bool {
	var previous string
	for _, caller := range s.APIKeys {
		if previous != "" && caller != previous {
			return true
		}
		previous = caller
	}
	return false
}

// NeedsCacheIsolation reports whether the pool may use only servers that separate the prefix caches of callers.
func (p *Pool) NeedsCacheIsolation(secrets Secrets) bool {
	return p.CacheIsolation != "assume" && secrets.HasSeveralCallers()
}

// CheckCacheIsolation returns an error if a server with the given profile must get no requests of the pool, because
// one caller could confirm another's prompt from a hit in its prefix cache.
func (p *Pool) CheckCacheIsolation(secrets Secrets, server profile.Profile) error {
	switch {
	case server.IsolatesCallers() || !p.NeedsCacheIsolation(secrets):
		return nil
	case server.Engine.IsRecognized():
		return fmt.Errorf("there are several callers, and this %s server has not shown that it separates their caches; %s",
			server.Engine, isolationRemedy)
	default:
		return errors.New("there are several callers, and an unrecognized engine may not separate their caches; " +
			isolationRemedy)
	}
}
