package cellservice

import "time"

// EstimateMissCost returns the mean cell.Cell.GetShortPromptGain of a pool's slots, or 0 if this replica leads no shard.
func (service *Service) EstimateMissCost(model string) time.Duration {
	sessions := service.listSessions()
	if len(sessions) == 0 {
		return 0
	}
	sessions[0].mutex.Lock()
	defer sessions[0].mutex.Unlock()
	var totalCost, slotCount time.Duration
	if pool := sessions[0].pools[model]; pool != nil {
		for _, link := range pool.links {
			totalCost += link.shortPromptGain * time.Duration(link.load.SlotCount)
			slotCount += time.Duration(link.load.SlotCount)
		}
	}
	return totalCost / max(1, slotCount)
}
