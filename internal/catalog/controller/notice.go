package controller

import (
	"context"
	"time"

	"lengthwise/internal/catalog"
)

// noticeTimeout ends the notice of a sidecar whose replacement neither a poll nor a replica has seen. A live one repeats
// it every 100 ms. An early end would let its server count as active, and so release the others of its profile.
const noticeTimeout = 15 * time.Second

// Notice reports that the sidecar of a server is shutting down.
type Notice struct {
	ServerKey
	// Epoch is that of the entry. A report about an earlier one is ignored.
	Epoch uint64
}

// ReportNotices marks servers as leaving, for as long as the reports are repeated.
func (controller *Controller) ReportNotices(ctx context.Context, notices []Notice) error {
	return controller.edit(ctx, func(editor *catalog.Editor) {
		for _, notice := range notices {
			pool := controller.pools[notice.Model]
			if pool == nil {
				continue
			}
			entries := editor.EditPool(pool.model)
			if entry, _ := entries.FindEntry(notice.URL); entry.State == catalog.InService && entry.Epoch == notice.Epoch {
				entry.Process.IsShuttingDown, pool.noticeTimes[entry.URL] = true, time.Now()
				pool.storeEntry(entries, entry)
			}
		}
	})
}

// expireNotices has each server examined again whose sidecar has stopped giving notice.
func (pool *poolState) expireNotices(editor *catalog.Editor) {
	for url, noticeTime := range pool.noticeTimes {
		if time.Since(noticeTime) < noticeTimeout {
			continue
		}
		delete(pool.noticeTimes, url)
		entries := editor.EditPool(pool.model)
		if entry, _ := entries.FindEntry(url); entry.Process.IsShuttingDown {
			entry.State, entry.Reason = catalog.Down, "its sidecar has shut down"
			forgetUnprovenDescription(&entry)
			pool.storeEntry(entries, entry)
		}
	}
}
