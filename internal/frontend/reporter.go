package frontend

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/frontend/protocol"
)

const (
	// startPollInterval is the time between two tries to get the first settings.
	startPollInterval = 50 * time.Millisecond
	reportTimeout     = 2 * time.Second
	// rediscoveryInterval is the time without an answer after which the replicas may be at other addresses.
	rediscoveryInterval = 2 * time.Second
	warningInterval     = 10 * time.Second
)

var errNotConnected = errors.New("no replica's peer address is connected")

// reporter exchanges reports for settings. It stays with one replica for as long as that answers, so that the settings
// do not alternate while the replicas reload, and the status counts each front end once. One goroutine runs it.
type reporter struct {
	links            *transport.Transport
	logger           *slog.Logger
	discoverReplicas func(context.Context) ([]protocol.Replica, error)
	buildReport      func() protocol.Report
	// apply returns an error for settings that the front end must not serve with.
	apply func(*settings) error

	settingsDigest uint64
	// names lists the replicas in the order in which they are asked.
	names                     []string
	answerTime, discoveryTime time.Time
	discoveryError            error
}

// waitForSettings returns nil if ctx ends first.
func (reporter *reporter) waitForSettings(ctx context.Context) error {
	warnings, startTime := rate.Sometimes{Interval: warningInterval}, time.Now()
	for {
		err := reporter.exchangeReport(ctx)
		if err == nil || errors.Is(err, errMisconfigured) || errors.Is(err, errUnprotected) {
			return err
		}
		if time.Since(startTime) > rediscoveryInterval {
			warnings.Do(func() { reporter.logger.Warn("waiting for the settings of a replica", "error", err) })
		}
		if !timing.Sleep(ctx, startPollInterval) {
			return nil
		}
	}
}

// run returns nil once ctx has ended, or the error of settings that the front end must not serve with.
func (reporter *reporter) run(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: warningInterval}
	for timing.Sleep(ctx, protocol.ReportInterval) {
		switch err := reporter.exchangeReport(ctx); {
		case errors.Is(err, errUnprotected) || errors.Is(err, errOtherCluster):
			return err
		case err != nil && ctx.Err() == nil:
			warnings.Do(func() { reporter.logger.Warn("keeping the previous settings", "error", err) })
		}
	}
	return nil
}

func (reporter *reporter) exchangeReport(ctx context.Context) error {
	encoded, err := reporter.callReplicas(ctx)
	if err != nil {
		return cmp.Or(reporter.rediscoverReplicas(ctx), err)
	}
	if reporter.answerTime = time.Now(); len(encoded) == 0 {
		return nil
	}
	next, err := decodeSettings(encoded)
	if err == nil {
		err = reporter.apply(next)
	}
	if err != nil {
		reporter.names = append(reporter.names[1:], reporter.names[0])
		return err
	}
	reporter.settingsDigest = protocol.ComputeDigest(encoded)
	reporter.setReplicas(next.Replicas)
	return nil
}

// callReplicas returns the reply of the first replica that has one.
func (reporter *reporter) callReplicas(ctx context.Context) ([]byte, error) {
	report, failure := reporter.buildReport(), errNotConnected
	report.SettingsDigest = reporter.settingsDigest
	payload, err := json.Marshal(report)
	if err != nil {
		return nil, fmt.Errorf("encode the report: %w", err)
	}
	for index, name := range reporter.names {
		callContext, cancel := context.WithTimeout(ctx, reportTimeout)
		reply, err := reporter.links.Call(callContext, name, transport.KindFrontendReport, payload)
		if cancel(); err == nil {
			reporter.names = slices.Concat(reporter.names[index:], reporter.names[:index])
			return reply, nil
		}
		if !errors.Is(err, transport.ErrUnreachable) {
			failure = err
		}
	}
	return nil, failure
}

// rediscoverReplicas returns the error of the last discovery.
func (reporter *reporter) rediscoverReplicas(ctx context.Context) error {
	interval := rediscoveryInterval
	if len(reporter.names) == 0 {
		interval = 4 * startPollInterval
	}
	if time.Since(reporter.answerTime) < interval || time.Since(reporter.discoveryTime) < interval {
		return reporter.discoveryError
	}
	replicas, err := reporter.discoverReplicas(ctx)
	if reporter.discoveryTime, reporter.discoveryError = time.Now(), err; err == nil {
		reporter.setReplicas(replicas)
		reporter.settingsDigest = 0 // The next reply restores the list of the settings.
	}
	return err
}

// setReplicas keeps the replica that is asked first. The others follow at random, which spreads the front ends.
func (reporter *reporter) setReplicas(replicas []protocol.Replica) {
	addresses, names := map[string]string{}, make([]string, 0, len(replicas))
	for _, index := range rand.Perm(len(replicas)) {
		addresses[replicas[index].Name], names = replicas[index].PeerAddress, append(names, replicas[index].Name)
	}
	if len(reporter.names) > 0 {
		if index := slices.Index(names, reporter.names[0]); index >= 0 {
			names[0], names[index] = names[index], names[0]
		}
	}
	reporter.names = names
	reporter.links.SetPeers(addresses)
}
