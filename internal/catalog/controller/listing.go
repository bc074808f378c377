package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/source"
)

// sourceState is the last list of one source.
type sourceState struct {
	name      string
	endpoints map[string]source.Endpoint
	// isRead is set once endpoints is the whole list. Until then, the source's other servers stay as the catalog has them.
	isRead bool
	// failure describes the first error since the last success. Later ones may differ only in a port number.
	failure     string
	hasReported bool
}

func (pool *poolState) startSources() {
	controller := pool.controller
	ctx, stop := context.WithCancel(controller.ctx)
	pool.sources, pool.stopSources = nil, stop
	for _, watched := range pool.Sources {
		state := &sourceState{name: watched.GetName(), endpoints: map[string]source.Endpoint{}}
		if pool.sources = append(pool.sources, state); pool.IsRemoved {
			continue
		}
		controller.goroutines.Go(func() {
			watched.Watch(ctx, func(update source.Update) {
				_ = controller.edit(ctx, func(editor *catalog.Editor) { pool.applyUpdate(editor, state, update) })
			})
		})
	}
}

func (pool *poolState) applyUpdate(editor *catalog.Editor, state *sourceState, update source.Update) {
	entries := editor.EditPool(pool.model)
	defer pool.storeSourceErrors(entries)
	if state.hasReported = true; update.Err != nil {
		if state.failure == "" {
			state.failure = fmt.Sprintf("replica %s cannot read %s: %s", pool.controller.options.Name, state.name,
				formatReason(update.Err))
		}
		return
	}
	if state.failure = ""; !state.isRead && !update.IsPartial {
		state.isRead = true
		for entry := range entries.ListEntries() {
			pool.dirtyURLs = append(pool.dirtyURLs, entry.URL)
		}
	}
	for _, url := range update.DeletedURLs {
		delete(state.endpoints, url)
	}
	pool.dirtyURLs = append(pool.dirtyURLs, update.DeletedURLs...)
	for _, endpoint := range update.Endpoints {
		state.endpoints[endpoint.URL], pool.listTimes[endpoint.URL] = endpoint, time.Now()
		pool.dirtyURLs = append(pool.dirtyURLs, endpoint.URL)
	}
}

// storeSourceErrors keeps the previous controller's message until every source has reported.
func (pool *poolState) storeSourceErrors(entries *catalog.PoolEditor) {
	var failures []string
	for _, state := range pool.sources {
		if !state.hasReported {
			return
		}
		if state.failure != "" {
			failures = append(failures, state.failure)
		}
	}
	entries.SetSourceError(strings.Join(failures, "; "))
}

func (pool *poolState) hasUnreadSource() bool {
	return slices.ContainsFunc(pool.sources, func(state *sourceState) bool { return !state.isRead })
}

// reviseDirtyEntries works through dirtyURLs until the delta is full.
func (pool *poolState) reviseDirtyEntries(editor *catalog.Editor) {
	if len(pool.dirtyURLs) == 0 {
		return
	}
	entries, count := editor.EditPool(pool.model), min(len(pool.dirtyURLs), max(0, maxDeltaSize-editor.CountChanges()))
	for _, url := range pool.dirtyURLs[:count] {
		entry, _ := entries.FindEntry(url)
		entry.URL = url
		if pool.applyListing(&entry); entry.State == catalog.InService {
			if err := pool.checkProfile(entries, &entry); err != nil {
				entry.State, entry.Reason = catalog.Rejected, formatReason(err)
			}
		}
		pool.storeEntry(entries, entry)
	}
	pool.dirtyURLs = pool.dirtyURLs[count:]
}

// applyListing takes the entry's origin from the first source that lists it.
func (pool *poolState) applyListing(entry *catalog.Server) {
	isSourceConfigured := false
	for _, state := range pool.sources {
		if endpoint, isListed := state.endpoints[entry.URL]; isListed {
			applyEndpoint(entry, state.name, endpoint)
			return
		}
		if state.name == entry.Origin.Source {
			if isSourceConfigured = true; !state.isRead {
				return
			}
		}
	}
	// The servers of a source that a reload has replaced stay until its successor has been read.
	if isSourceConfigured || !pool.hasUnreadSource() {
		entry.Origin.Source, entry.Origin.ListedSlots, entry.Origin.IsTerminating = "", 0, false
	}
}

func applyEndpoint(entry *catalog.Server, sourceName string, endpoint source.Endpoint) {
	origin := &entry.Origin
	if origin.UID != endpoint.UID && origin.UID != "" && endpoint.UID != "" {
		*entry = catalog.Server{URL: entry.URL, State: catalog.Pending}
	}
	isRelisted := origin.Source == "" && origin.Revision != ""
	if isRelisted { // A drain or an operator's addition has kept the entry.
		entry.Label = catalog.LabelBinding{}
	}
	if isRelisted || origin.Revision != endpoint.Revision {
		entry.State, entry.Reason, entry.Process.ProbeOptions = catalog.Pending, "", 0
	}
	origin.Source, origin.ListedSlots, origin.WasListed = sourceName, endpoint.Slots, true
	origin.Revision, origin.UID = endpoint.Revision, endpoint.UID
	entry.Zone, entry.IsPreemptible, origin.IsTerminating = endpoint.Zone, endpoint.Preemptible, endpoint.IsTerminating
}
