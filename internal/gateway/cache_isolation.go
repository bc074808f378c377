package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/sidecar"
)

const (
	// maxCheckedServerCount is the size of CheckCacheIsolation's sample of a pool.
	maxCheckedServerCount = 8
	isolationCheckTimeout = 10 * time.Second
)

// needsCacheIsolation is api.Options.NeedsCacheIsolation.
func (replica *replica) needsCacheIsolation(model string) bool {
	return replica.reloads.credentials.Load().isolatedModels[model]
}

// CheckCacheIsolation asks the configured servers whether they separate the caches of the callers in getenv's API
// keys. Its error names each pool that would have no server left, and warnings each for which no server has answered.
func CheckCacheIsolation(
	ctx context.Context, configuration *config.Config, getenv func(string) string,
) (warnings []string, err error) {
	secrets, err := config.LoadSecrets(getenv)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, isolationCheckTimeout)
	defer cancel()
	verdicts, failures := make([]error, len(configuration.Pools)), make([]error, len(configuration.Pools))
	var checks sync.WaitGroup
	for index := range configuration.Pools {
		checks.Go(func() {
			pool := &configuration.Pools[index]
			if verdicts[index], failures[index] = checkPoolIsolation(
				ctx,
				pool,
				secrets,
				getenv,
			); verdicts[index] != nil {
				verdicts[index] = fmt.Errorf("pool %q would have no server: %w", pool.Model, verdicts[index])
			}
		})
	}
	checks.Wait()
	for index, failure := range failures {
		if failure != nil {
			warnings = append(warnings, fmt.Sprintf("pool %q was not checked (%v). With several callers it needs "+
				"vLLM, SGLang or llama.cpp, or cache_isolation: assume.", configuration.Pools[index].Model, failure))
		}
	}
	return warnings, errors.Join(verdicts...)
}

// checkPoolIsolation returns a verdict if every server that has answered would get no requests, and a failure if
// none has answered.
func checkPoolIsolation(
	ctx context.Context, pool *config.Pool, secrets config.Secrets, getenv func(string) string,
) (verdict, failure error) {
	verdict = pool.CheckCacheIsolation(secrets, profile.Profile{Engine: profile.EngineGeneric})
	if verdict == nil || pool.Engine == string(profile.EngineGeneric) {
		return verdict, nil
	}
	key, keyError := pool.LoadAPIKey(getenv)
	tlsConfig, tlsError := pool.TLS.LoadConfig()
	credentials, credentialsError := sidecar.DeriveCredentials(secrets.Sidecar)
	if err := errors.Join(keyError, tlsError, credentialsError); err != nil {
		return nil, err
	}
	dialer := sidecar.Dialer{GetCredentials: func() sidecar.Credentials { return credentials }}
	prober := probe.New(probe.Options{
		Model: pool.GetUpstreamModel(), Engine: pool.Engine, Continuation: pool.Continuation, HealthPath: pool.HealthPath,
		GetAPIKey: func() string { return key }, TLS: tlsConfig, Dial: dialer.DialServer,
	})
	servers, failure := sampleServers(ctx, pool)
	profiles, failures := make([]profile.Profile, len(servers)), make([]error, len(servers))
	var descriptions sync.WaitGroup
	for index, server := range servers {
		descriptions.Go(func() { profiles[index], failures[index] = prober.DescribeIsolation(ctx, server) })
	}
	descriptions.Wait()
	verdict = nil
	for index, described := range profiles {
		if failures[index] != nil {
			failure = fmt.Errorf("%s: %w", servers[index], failures[index])
		} else if verdict = pool.CheckCacheIsolation(secrets, described); verdict == nil {
			return nil, nil
		}
	}
	if verdict != nil {
		return verdict, nil
	}
	return nil, failure
}

// sampleServers reads each of the pool's sources once. Its error explains an empty result.
func sampleServers(ctx context.Context, pool *config.Pool) (sample []string, err error) {
	urls, err := map[string]bool{}, errors.New("no server is listed")
	for _, listed := range source.ListSources(pool, net.DefaultResolver.LookupHost, new(registration.Table)) {
		watchContext, stopWatching := context.WithCancel(ctx)
		listed.Watch(watchContext, func(update source.Update) {
			if stopWatching(); update.Err != nil {
				err = update.Err
			}
			for _, endpoint := range update.Endpoints {
				urls[endpoint.URL] = true
			}
		})
		stopWatching()
	}
	sorted := slices.Sorted(maps.Keys(urls))
	for index := range min(len(sorted), maxCheckedServerCount) {
		sample = append(sample, sorted[index*len(sorted)/min(len(sorted), maxCheckedServerCount)])
	}
	return sample, err
}
