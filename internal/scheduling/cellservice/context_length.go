package cellservice

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/openai"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// settledContextsLifetime covers a failover, and bounds the age of a record that no session refreshes.
const settledContextsLifetime = 10 * time.Second

// settledContexts holds a pool's context lengths as of a time at which none was pending.
type settledContexts struct {
	maxLength int
	// cellIndex is that of a cell with maxLength.
	cellIndex int
	// isUniform is set if no cell reported another length than maxLength.
	isUniform  bool
	expireTime time.Time
}

// recordSettledContexts keeps the pool's lengths for a new session, and for the time in which a new cell reads them again.
func (pool *sessionPool) recordSettledContexts() {
	layout := pool.session.service.getPools()[pool.model]
	isUninformative := func(link *cellLink) bool {
		return !link.isUsable() || link.health == nil || link.health.HasPendingContextLength == nil
	}
	if layout == nil || layout.cellCount != len(pool.links) || slices.ContainsFunc(pool.links, isUninformative) {
		return
	}
	if slices.ContainsFunc(pool.links, (*cellLink).hasPendingContextLength) {
		if settled := pool.getSettledContexts(); settled != nil { // Every cell answers, so the session sees any other length.
			renewed := *settled
			renewed.expireTime = time.Now().Add(settledContextsLifetime)
			layout.settledContexts.CompareAndSwap(settled, &renewed)
		}
		return
	}
	maxLength := pool.findMaxReportedContextLength()
	hasOtherLength := func(link *cellLink) bool { return link.contextLength != maxLength }
	layout.settledContexts.Store(&settledContexts{
		maxLength: maxLength, cellIndex: pool.findLongestContextLink().key.index,
		expireTime: time.Now().Add(settledContextsLifetime),
		isUniform:  pool.findMinReportedContextLength() == maxLength && !slices.ContainsFunc(pool.links, hasOtherLength),
	})
}

// getSettledContexts returns nil unless a length is pending and the current topology has a recent record.
func (pool *sessionPool) getSettledContexts() *settledContexts {
	if !slices.ContainsFunc(pool.links, (*cellLink).hasPendingContextLength) {
		return nil
	}
	if layout := pool.session.service.getPools()[pool.model]; layout != nil && layout.cellCount == len(pool.links) {
		if settled := layout.settledContexts.Load(); settled != nil && time.Now().Before(settled.expireTime) {
			return settled
		}
	}
	return nil
}

func (pool *sessionPool) findMaxReportedContextLength() (maxLength int) {
	for _, link := range pool.links {
		maxLength = max(maxLength, link.contextLength)
	}
	return maxLength
}

// findLongestContextLink returns a cell with the result of findMaxContextLength.
func (pool *sessionPool) findLongestContextLink() *cellLink {
	if settled := pool.getSettledContexts(); settled != nil && settled.maxLength > pool.findMaxReportedContextLength() {
		return pool.links[settled.cellIndex]
	}
	return slices.MaxFunc(pool.links, func(left, right *cellLink) int {
		return cmp.Compare(left.contextLength, right.contextLength)
	})
}

// findMinReportedContextLength returns 0 if no cell has reported a length.
func (pool *sessionPool) findMinReportedContextLength() int {
	minLength := pool.findMaxReportedContextLength()
	for _, link := range pool.links {
		minLength = min(minLength, cmp.Or(link.contextLength, minLength))
		for _, length := range link.health.GetContextLengths() {
			minLength = min(minLength, int(length))
		}
	}
	return minLength
}

// findMaxContextLength includes the last known length of the cells whose report is pending.
func (pool *sessionPool) findMaxContextLength() int {
	maxLength := pool.findMaxReportedContextLength()
	if settled := pool.getSettledContexts(); settled != nil {
		return max(maxLength, settled.maxLength)
	}
	return maxLength
}

// hasShortContext reports whether another cell has a server with a longer context than any of this cell.
func (link *cellLink) hasShortContext() bool {
	return link.contextLength > 0 && link.contextLength < link.pool.findMaxContextLength() &&
		link != link.pool.findLongestContextLink()
}

// hasLongerContextThan reports whether a server of this cell is known to have a longer context than server.
func (link *cellLink) hasLongerContextThan(server string) bool {
	length := int(link.health.GetContextLengths()[server])
	return length > 0 && length < link.contextLength
}

// CompareContext returns what the cells of model have reported about the context of server.
func (session *Session) CompareContext(model, server string) cell.ContextComparison {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	pool := session.pools[model]
	if pool == nil {
		return cell.ContextComparison{}
	}
	return pool.compareContext(server)
}

func (pool *sessionPool) compareContext(server string) cell.ContextComparison {
	link := pool.findServerLink(server)
	comparison := cell.ContextComparison{
		Length: int(link.health.GetContextLengths()[server]), MaxLength: pool.findMaxContextLength(),
		IsPending: slices.ContainsFunc(pool.links, (*cellLink).hasPendingContextLength),
	}
	if len(link.health.GetContextLengths()) == 0 && !link.hasPendingContextLength() {
		comparison.Length = link.contextLength // All servers of that cell have the same.
	}
	if settled := pool.getSettledContexts(); settled != nil && settled.isUniform && comparison.MaxLength == settled.maxLength &&
		cmp.Or(pool.findMinReportedContextLength(), settled.maxLength) == settled.maxLength {
		return cell.ContextComparison{Length: settled.maxLength, MaxLength: settled.maxLength}
	}
	return comparison
}

// survivesOverflow reports whether the reply is continued, or generated again, after it has filled a short context.
// The result of several choices has only the finish reason of the first, so a leader cannot always tell that.
func (reservation *SlotReservation) survivesOverflow() bool {
	return reservation.isContinuable || reservation.spec.ChoiceCount <= 1 &&
		openai.HasTrait(reservation.spec, openai.TraitUnstreamed|openai.TraitUnstreamedBackground)
}

// isContextTooShort reports whether this cell's servers might reject the request or cut its reply,
// where those of another cell would not. A request that survives an overflow needs no safety margin after its
// admission, and only that of its prompt after selectFallbackLink.
func (link *cellLink) isContextTooShort(reservation *SlotReservation) bool {
	if !link.hasShortContext() {
		return link.mayCutReply(reservation)
	}
	spec := reservation.spec
	outputTokenCount := cmp.Or(int(spec.MaxTokenCount), reservation.claimant.GetTokenCount())
	if reservation.needsLongestContext || int(spec.PromptTokenCount)+outputTokenCount > link.contextLength {
		return true
	}
	if reservation.survivesOverflow() && reservation.state != stateReserving {
		return false
	}
	return spec.MaxTokenCount == 0 && !reservation.isContinuable && !reservation.acceptsShortContext ||
		scheduler.MayExceedContext(int(spec.PromptTokenCount), outputTokenCount, link.contextLength)
}

// mayCutReply reports whether a request that cannot move may exceed the pool's shortest context, while this cell has
// read no length yet and another has a longer one.
func (link *cellLink) mayCutReply(reservation *SlotReservation) bool {
	if link.contextLength > 0 || reservation.survivesOverflow() || !link.hasPendingContextLength() {
		return false
	}
	spec, minLength := reservation.spec, link.pool.findMinReportedContextLength()
	return minLength < link.pool.findMaxReportedContextLength() &&
		(spec.MaxTokenCount == 0 || scheduler.MayExceedContext(int(spec.PromptTokenCount), int(spec.MaxTokenCount), minLength))
}

// selectFallbackLink drops the margin for the reply of a refused reservation.
// It returns a cell that only the margin excluded, or nil.
func (reservation *SlotReservation) selectFallbackLink() *cellLink {
	pool := reservation.pool
	preferredLinks := slices.DeleteFunc(slices.Clone(pool.links), func(link *cellLink) bool {
		return link.isContextTooShort(reservation)
	})
	if len(preferredLinks) == len(pool.links) || !reservation.survivesOverflow() {
		return nil
	}
	reservation.acceptsShortContext = true
	return pool.selectLink(reservation, append(preferredLinks, reservation.refusingLinks...))
}

// hasPendingContextLength takes every missing length for pending if the cell, of an earlier build, does not tell.
func (link *cellLink) hasPendingContextLength() bool {
	health, pool := link.health, link.pool
	if health == nil || link.isHealthStale {
		return true
	}
	if health.HasPendingContextLength != nil || len(health.ContextLengths) == 0 {
		return health.GetHasPendingContextLength()
	}
	layout := pool.session.service.getPools()[pool.model]
	return layout != nil && slices.ContainsFunc(layout.Servers, func(server cell.Server) bool {
		return health.ContextLengths[server.URL] == 0 && pool.findServerLink(server.URL) == link
	})
}
