package cellservice

import (
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/prefix"
)

// cachedPromptsPerSlot bounds the prompts that the sessions keep for a cell's next host. It covers the
// conversations whose next turn follows within about four turns' time, and keeps a snapshot small.
const cachedPromptsPerSlot = 4

func getAffinityKeys(spec *request.Spec) cell.AffinityKeys {
	return cell.AffinityKeys{spec.PrefixKey, spec.AffinityKey}
}

// selectKey returns the key that selects the reservation's cell.
func (reservation *SlotReservation) selectKey() uint64 {
	return reservation.pool.liveKeys.SelectKey(getAffinityKeys(reservation.request.Spec))
}

// isWorthAwaiting reports whether a new reservation with a long prompt should stay with link although that answers late.
// Another cell lacks its prefix, so it waits for as long as its prefill takes, and at most until the cell counts as silent.
func (reservation *SlotReservation) isWorthAwaiting(link *cellLink) bool {
	tokenCount := reservation.request.Spec.PromptTokenCount
	maxWait := min(silenceTimeout, time.Duration(link.cacheGain)*time.Duration(tokenCount))
	return reservation.state == stateReserving && tokenCount >= prefix.LongPromptTokenCount &&
		max(link.lateness, time.Since(reservation.acceptTime)) < maxWait &&
		reservation.selectKey() != 0 && link.pool.session.service.isPeerConnected(link.host.replica)
}

// recordPrompt keeps the prompt of a completed request, if the cell's servers cache prefixes.
func (link *cellLink) recordPrompt(server string, hashes []uint64) {
	if link.cacheGain == 0 || len(hashes) == 0 {
		return
	}
	maxCount := 1 + cachedPromptsPerSlot*link.load.SlotCount/link.pool.session.service.options.ShardCount
	link.cachedPrompts = append(link.cachedPrompts, &CachedPrompt{Server: server, PrefixHashes: hashes})
	link.cachedPrompts = link.cachedPrompts[max(0, len(link.cachedPrompts)-maxCount):]
}

func (host *host) restoreCache(snapshot *Snapshot) {
	input := cell.RestoreCache{Gain: time.Duration(snapshot.CacheGainNanoseconds)}
	for _, prompt := range snapshot.CachedPrompts {
		input.Prompts = append(input.Prompts, cell.CachedPrompt{Server: prompt.Server, Hashes: prompt.PrefixHashes})
	}
	host.addInput(input)
}
