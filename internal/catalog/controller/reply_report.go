package controller

import (
	"cmp"
	"context"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
)

// ReplyReport has what replies have shown about a server that its description could not.
type ReplyReport struct {
	ServerKey
	// Epoch is that of the entry. A report about an earlier one is ignored.
	Epoch uint64
	// Name, unless it is empty, is the model that a reply has named, on a server that lists none.
	Name       string
	TokenLimit profile.TokenLimitBound
}

// ReportReplies stores the bounds of token limits, gives a pool without a name one from its replies, and judges a server
// whose reply has another.
func (controller *Controller) ReportReplies(ctx context.Context, reports []ReplyReport) error {
	return controller.edit(ctx, func(editor *catalog.Editor) {
		for _, report := range reports {
			if pool := controller.pools[report.Model]; pool != nil {
				pool.applyReplyReport(editor.EditPool(pool.model), report)
			}
		}
	})
}

func (pool *poolState) applyReplyReport(entries *catalog.PoolEditor, report ReplyReport) {
	entry, _ := entries.FindEntry(report.URL)
	if entry.State != catalog.InService || entry.Epoch != report.Epoch {
		return
	}
	entry.Process.TokenLimit = entry.Process.TokenLimit.Merge(report.TokenLimit)
	if pool.storeEntry(entries, entry); report.Name == "" || !pool.electServedModel(entries, report.URL, report.Name) {
		return
	}
	switch described := entries.FindProfile(entry.Profile).Profile; {
	case report.Name == cmp.Or(described.Model, entries.GetServedModel()):
		return // Its profile stays, so that its replies stay bound to it.
	case described.Model == "": // Its description has generated nothing, and so holds but for the name.
		described.Model = report.Name
		entry.Profile = entries.AddProfile(described)
	default:
		entry.Process.ProbeOptions = 0
	}
	entry.State, entry.Reason = catalog.Pending, "a reply has named another model"
	pool.storeEntry(entries, entry)
}
