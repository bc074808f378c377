package controller

import (
	"net/url"
	"strings"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/engine/httpstream"
)

// surplusDelay is the time in which another partition reads a changed source, and this one learns of its surplus.
const surplusDelay = 1500 * time.Millisecond

// holdState tracks the slots that have passed to another pool or URL while replies hold them. The new owner's cell
// cannot see those replies, so the catalog withholds their slots from it.
type holdState struct {
	// isDue is set if the next delta must recompute the held slots.
	isDue bool
	// hasSurplus is set while some server has more open attempts than its entry has slots.
	hasSurplus bool
	// servers holds the entries that may have held slots.
	servers map[ServerKey]int
}

func (state *holdState) addServer(server ServerKey) {
	if state.servers == nil {
		state.servers = map[ServerKey]int{}
	}
	state.servers[server] = 0
}

func (controller *Controller) updateHeldSlots(editor *catalog.Editor) {
	holds := &controller.holds
	if !holds.isDue {
		return
	}
	heldCounts, surplusCounts := map[ServerKey]int{}, controller.division.listSurplus()
	for former, usedCount := range controller.load.GetLoad().SlotCounts {
		if surplus := usedCount - controller.countOwnedSlots(editor, former); surplus > 0 {
			surplusCounts[former] += surplus
		}
	}
	holds.hasSurplus = len(surplusCounts) > 0
	for former, surplus := range surplusCounts {
		for _, successor := range controller.listSuccessors(editor, former) {
			heldCounts[successor] += surplus
		}
	}
	for server := range holds.servers {
		controller.setHeldSlots(editor, server, heldCounts[server])
	}
	for server, count := range heldCounts {
		controller.setHeldSlots(editor, server, count)
	}
	holds.servers, holds.isDue = heldCounts, false
}

// findEntryTime returns the time from which a server that a source has just listed may be examined. Another partition
// may have had its engine until then, under another pool or URL.
func (pool *poolState) findEntryTime(entry *catalog.Server) (entryTime time.Time) {
	if len(pool.controller.division.summaries) > 0 && entry.Profile == 0 {
		entryTime = pool.listTimes[entry.URL].Add(surplusDelay)
	}
	return entryTime
}

// countOwnedSlots returns 0 for a server that has left its pool, or whose pool has left the configuration.
func (controller *Controller) countOwnedSlots(editor *catalog.Editor, server ServerKey) int {
	pool := controller.pools[server.Model]
	if entry, _ := editor.FindEntry(server.Model, server.URL); entry.IsMember() && (pool == nil || !pool.IsRemoved) {
		return entry.CountSlots()
	}
	return 0
}

// listSuccessors returns the other entries of former's engine: those with its URL, and those on its host that are of
// the other kind, plain or sidecar. A host may have several engines, so the latter count only if they are new.
func (controller *Controller) listSuccessors(editor *catalog.Editor, former ServerKey) (successors []ServerKey) {
	isSidecar, host := parseServerURL(former.URL)
	for model, pool := range controller.pools {
		if entry, _ := editor.FindEntry(model, former.URL); entry.IsMember() && model != former.Model {
			successors = append(successors, ServerKey{model, former.URL})
		}
		for _, prefix := range listURLPrefixes(!isSidecar, host) {
			for _, entry := range editor.ListEntriesWithPrefix(pool.model, prefix) {
				_, entryHost := parseServerURL(entry.URL)
				if entryHost == host && entry.IsMember() &&
					(entry.State != catalog.InService || entry.HeldSlotCount > 0) {
					successors = append(successors, ServerKey{model, entry.URL})
				}
			}
		}
	}
	return successors
}

// parseServerURL returns the host as the URL has it, without the port.
func parseServerURL(serverURL string) (isSidecar bool, host string) {
	parsed, err := url.Parse(serverURL)
	if err != nil {
		return false, serverURL
	}
	return parsed.Scheme == httpstream.SidecarScheme, strings.TrimSuffix(parsed.Host, ":"+parsed.Port())
}

func listURLPrefixes(isSidecar bool, host string) []string {
	if isSidecar {
		return []string{httpstream.SidecarScheme + "://" + host}
	}
	return []string{"http://" + host, "https://" + host}
}

func (controller *Controller) setHeldSlots(editor *catalog.Editor, server ServerKey, count int) {
	if entry, exists := editor.FindEntry(server.Model, server.URL); exists && controller.pools[server.Model] != nil {
		entry.HeldSlotCount = count
		controller.pools[server.Model].storeEntry(editor.EditPool(server.Model), entry)
	}
}
