package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/health"
)

const (
	// electionTimeout bounds the wait for the other servers of a new pool after the first has reported a model name.
	electionTimeout = 500 * time.Millisecond
	// unlistedTimeout ends the polling of an unlisted address that answers with errors, and so may be a stranger's.
	unlistedTimeout = 10 * time.Minute
)

// Outage reports that a server in service has failed.
type Outage struct {
	ServerKey
	// Epoch is that of the entry. A report about an earlier one is ignored.
	Epoch uint64
	// IsProfileWrong is set if the server answers, but has contradicted its profile.
	IsProfileWrong bool
}

// ReportOutages takes servers out of service until they have been examined again.
func (controller *Controller) ReportOutages(ctx context.Context, outages []Outage) error {
	return controller.edit(ctx, func(editor *catalog.Editor) {
		for _, outage := range outages {
			pool := controller.pools[outage.Model]
			if pool == nil {
				continue
			}
			entries := editor.EditPool(pool.model)
			entry, _ := entries.FindEntry(outage.URL)
			if entry.State != catalog.InService || entry.Epoch != outage.Epoch {
				continue
			}
			entry.State, entry.Reason = catalog.Down, "its cell has reported an outage"
			if forgetUnprovenDescription(&entry); outage.IsProfileWrong {
				entry.State, entry.Reason = catalog.Pending, "a reply has contradicted its profile"
				entry.Process.ProbeOptions = 0
			}
			pool.storeEntry(entries, entry)
		}
	})
}

// forgetUnprovenDescription precedes a period in which the process may be replaced. Only an instance would reveal that.
func forgetUnprovenDescription(entry *catalog.Server) {
	if entry.BreakLabel(); entry.Process.Identity.Instance == "" {
		entry.Process.ProbeOptions = 0
	}
}

// applyFailure records that the server has failed an inspection which began age ago.
func (pool *poolState) applyFailure(entry *catalog.Server, err error, age time.Duration) {
	isRefused := errors.Is(err, syscall.ECONNREFUSED)
	entry.State, entry.Process.HasExited = catalog.Down, entry.Process.HasExited || isRefused
	forgetUnprovenDescription(entry)
	isGone := isRefused || errors.Is(err, health.ErrUnreachable) || age > unlistedTimeout
	if isGone && entry.CountSlots() == 0 && !pool.hasUnreadSource() {
		entry.IsDraining, entry.Origin.IsRemoved = false, false // Whatever gets this address next is another server.
	}
}

// applyIdentity records that the server has answered. It returns true if only a description keeps it out of service.
func (pool *poolState) applyIdentity(
	entries *catalog.PoolEditor, entry *catalog.Server, identity profile.Identity,
) (needsDescription bool) {
	if isNewProcess(entry.Process, identity) {
		entry.IsDraining, entry.Origin.IsRemoved = false, entry.Origin.IsRemoved && pool.hasUnreadSource()
	}
	if entry.BindLabel(identity); identity != entry.Process.Identity {
		entry.Process.ProbeOptions = 0
	}
	entry.Process.Identity, entry.Process.HasExited = identity, false
	if entry.State != catalog.Pending {
		entry.State, entry.Reason = catalog.Pending, ""
	}
	return entry.IsMember() && pool.admitServer(entries, entry) && !entry.IsDraining && !entry.IsLeaving
}

// isNewProcess needs evidence, because a drain must outlast a network failure.
func isNewProcess(previous catalog.Process, identity profile.Identity) bool {
	isProvenSame := previous.Identity == identity && identity.Instance != ""
	isContradicted := previous.Identity != profile.Identity{} && !previous.Identity.Matches(identity)
	return isContradicted || previous.HasExited && !isProvenSame
}

// applyDescription puts the server in service, unless the pool must not use its profile.
func (pool *poolState) applyDescription(
	entries *catalog.PoolEditor, entry *catalog.Server, described profile.Description,
) {
	if entry.HasUnprovenLabel() { // Servers of any revision share this profile, so no reply may move between them.
		described.DisableContinuation(profile.ObstacleUnprovenLabel)
	} else if label := entry.Origin.Revision; label != "" {
		described.Revision, described.IsLabelled = strings.TrimPrefix(described.Revision+"@"+label, "@"), true
	}
	entry.Profile, entry.Process.ProbeOptions = entries.AddProfile(described.Profile), pool.probeOptions
	entry.Process.Prefill, entry.Process.TokenLimit = described.Prefill, profile.TokenLimitBound{}
	pool.admitServer(entries, entry)
}

// admitServer moves a Pending entry to InService or Rejected, as far as the evidence allows.
func (pool *poolState) admitServer(entries *catalog.PoolEditor, entry *catalog.Server) (needsDescription bool) {
	isDescribed, name := entry.Process.ProbeOptions == pool.probeOptions, entry.Process.Identity.Model
	if isDescribed { // Behind a proxy, only a description reveals the name.
		name = entries.FindProfile(entry.Profile).Model
	}
	if !pool.electServedModel(entries, entry.URL, name) {
		return false
	}
	err := pool.checkModel(entries, entry, name)
	if isDescribed {
		err = pool.checkProfile(entries, entry)
	}
	if err != nil {
		entry.State, entry.Reason = catalog.Rejected, formatReason(err)
	} else if isDescribed {
		entry.State, entry.Reason = catalog.InService, ""
	}
	return entry.State == catalog.Pending
}

func (pool *poolState) checkProfile(entries *catalog.PoolEditor, entry *catalog.Server) error {
	described := entries.FindProfile(entry.Profile).Profile
	return cmp.Or(pool.checkModel(entries, entry, described.Model), pool.CheckProfile(described))
}

// checkModel accepts a server that reports no name, or lists the pool's own. Its profile differs from that of the others,
// so it continues none of their replies. The pool's own name in a reply is no evidence, because it may be an echo.
func (pool *poolState) checkModel(entries *catalog.PoolEditor, entry *catalog.Server, name string) error {
	expected := pool.Config.ServedModels
	if len(expected) == 0 && pool.Config.UpstreamModel != "" && entry.Process.Identity.Model != "" {
		expected = []string{pool.Config.UpstreamModel} // A provider lists many models, and no other one may stand in.
	} else if len(expected) == 0 {
		expected = []string{entries.GetServedModel()}
	}
	if name == "" || entry.Process.Identity.Model == pool.Config.GetUpstreamModel() || slices.Contains(expected, name) {
		return nil
	}
	return fmt.Errorf("it serves the model %.100q, expected one of %.100q; "+
		"if that is intended, list the name in the pool's served_models", name, expected)
}

// modelElection holds the names that a pool's servers have reported while it has none.
type modelElection struct {
	namesByURL map[string]string
	deadline   time.Time
}

// electServedModel gives a pool without a name its own if a server reports that, and otherwise the most frequent one,
// so that a single outdated address cannot decide. It returns false while the server must wait for the result.
func (pool *poolState) electServedModel(entries *catalog.PoolEditor, url, name string) bool {
	if name == "" || entries.GetServedModel() != "" {
		return true
	}
	if entries.GetHeader().ProposedModel != "" {
		return false
	}
	election := &pool.election
	if election.namesByURL == nil {
		*election = modelElection{map[string]string{}, time.Now().Add(electionTimeout)}
	}
	if election.namesByURL[url] = name; name != pool.Config.GetUpstreamModel() {
		isComplete := len(election.namesByURL) >= len(pool.inspections) && !pool.hasUnreadSource() &&
			len(pool.dirtyURLs) == 0
		if !isComplete && time.Now().Before(election.deadline) {
			return false
		}
		counts := map[string]int{}
		for _, reported := range election.namesByURL {
			counts[reported]++
		}
		name = slices.MaxFunc(slices.Sorted(maps.Keys(counts)), func(left, right string) int {
			return counts[left] - counts[right]
		})
	}
	if *election = (modelElection{}); pool.controller.division.layout != nil {
		entries.SetProposedModel(name) // One partition decides for all.
		return false
	}
	entries.SetServedModel(name)
	return true
}
