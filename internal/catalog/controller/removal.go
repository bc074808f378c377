package controller

import (
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
)

// minRemovalDelay lets the attempts that were granted before a pending removal reach the log.
const minRemovalDelay = time.Second

// removeServers only drains the last servers of a profile, because no other server can continue its paused streams.
func (plan changePlan) removeServers(urls []string) {
	for _, url := range urls {
		if entry, exists := plan.findEntry(url); exists {
			entry.IsDraining, entry.Origin.IsRemovalPending = true, true
			plan.changed[url] = entry
		}
	}
	remainingProfiles := map[profile.ID]bool{}
	for _, entry := range plan.listUndrainedServers() {
		remainingProfiles[entry.Profile] = remainingProfiles[entry.Profile] || entry.IsActive()
	}
	for _, url := range urls {
		if entry, exists := plan.findEntry(url); exists && remainingProfiles[entry.Profile] {
			completeRemoval(&entry)
			plan.changed[url] = entry
		}
	}
}

func completeRemoval(entry *catalog.Server) {
	origin := &entry.Origin
	// A source that has stopped listing the server may list it again.
	entry.IsDraining, origin.IsRemovalPending, origin.IsRemoved = false, false, origin.WasListed
	origin.IsAdded, origin.AddedSlots = false, 0
}

// trackRemoval completes the pending removal of a server that can finish no reply, and remembers any other.
func (pool *poolState) trackRemoval(entry *catalog.Server) {
	if entry.Origin.IsRemovalPending &&
		(entry.State != catalog.InService || entry.Origin.IsRemoved || pool.countSlots(entry.Origin) == 0) {
		completeRemoval(entry)
	}
	if !entry.Origin.IsRemovalPending {
		delete(pool.removalTimes, entry.URL)
	} else if pool.removalTimes[entry.URL].IsZero() {
		pool.removalTimes[entry.URL] = time.Now()
	}
}

// completeRemovals takes out the servers whose profile has another server again, or no unfinished request.
func (pool *poolState) completeRemovals(editor *catalog.Editor) {
	for url, removalTime := range pool.removalTimes {
		entries := editor.EditPool(pool.model)
		entry, _ := entries.FindEntry(url)
		if !entry.Origin.IsRemovalPending {
			delete(pool.removalTimes, url)
		} else if time.Since(removalTime) >= minRemovalDelay && (entries.FindProfile(entry.Profile).ServerCount > 0 ||
			!pool.controller.load.GetLoad().LiveProfiles[ProfileKey{pool.model, entry.Profile}]) {
			completeRemoval(&entry)
			pool.storeEntry(entries, entry)
		}
	}
}
