package store

import "slices"

// maxInlineUpdateCount bounds the inline readers, and so the socket writes, that run between two entries of a shard.
const maxInlineUpdateCount = 64

// pendingUpdates holds the subscriptions with an inline reader that the current entry has changed.
type pendingUpdates struct {
	subscriptions []*Subscription
	// The first awaitedCount subscriptions have more than further tokens: a first token or a result, for example.
	awaitedCount int
}

func (updates *pendingUpdates) add(subscription *Subscription, isAwaited bool) {
	updates.subscriptions = append(updates.subscriptions, subscription)
	if all := updates.subscriptions; isAwaited {
		all[updates.awaitedCount], all[len(all)-1] = subscription, all[updates.awaitedCount]
		updates.awaitedCount++
	}
}

// deliver tells the subscribers about the entry that was just applied. The caller holds no mutex.
// Readers beyond the limit run in groups on other goroutines, which costs one wake-up per group.
// A subscription is in at most one group that has not reached it, so the groups are bounded too.
func (updates *pendingUpdates) deliver() {
	all := updates.subscriptions
	if len(all) > maxInlineUpdateCount {
		for group := range slices.Chunk(slices.Clone(all[maxInlineUpdateCount:]), maxInlineUpdateCount) {
			go runInlineReaders(group)
		}
	}
	runInlineReaders(all[:min(len(all), maxInlineUpdateCount)])
	clear(all)
	*updates = pendingUpdates{subscriptions: all[:0]}
}

func runInlineReaders(subscriptions []*Subscription) {
	for _, subscription := range subscriptions {
		subscription.isUpdatePending.Store(false)
		if !subscription.inlineReader() {
			subscription.signalUpdate()
		}
	}
}
