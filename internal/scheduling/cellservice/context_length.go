package cellservice

import (
	"cmp"
	"slices"

	"lengthwise/internal/openai"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

func (pool *sessionPool) findLongestContextLink() *cellLink {
	return slices.MaxFunc(pool.links, func(left, right *cellLink) int {
		return cmp.Compare(left.contextLength, right.contextLength)
	})
}

// hasShortContext reports whether another cell has a server with a longer context than any of this cell.
func (link *cellLink) hasShortContext() bool {
	return link.contextLength > 0 && link.contextLength < link.pool.findLongestContextLink().contextLength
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
		Length: int(link.health.GetContextLengths()[server]), MaxLength: pool.findLongestContextLink().contextLength,
		IsPending: slices.ContainsFunc(pool.links, (*cellLink).hasPendingContextLength),
	}
	if link.health != nil && len(link.health.ContextLengths) == 0 && !link.health.GetHasPendingContextLength() {
		comparison.Length = link.contextLength // All servers of that cell have the same.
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
		return false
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
	if health == nil || health.HasPendingContextLength != nil || len(health.ContextLengths) == 0 {
		return health == nil || health.GetHasPendingContextLength()
	}
	layout := pool.session.service.getPools()[pool.model]
	return layout != nil && slices.ContainsFunc(layout.Servers, func(server cell.Server) bool {
		return health.ContextLengths[server.URL] == 0 && pool.findServerLink(server.URL) == link
	})
}
