package cell

// retryBlockedSlots offers blocked slots before their backoffs end, for queued jobs that are about to miss max_wait.
func (cell *Cell) retryBlockedSlots() {
	if cell.criticalStartCount == 0 {
		return
	}
	// Further preemptions do not help on an engine that frees every slot late.
	for _, server := range cell.servers {
		for range cell.scheduler.CountProvenSlots(server.URL) - server.capacity.GetLimit() {
			cell.tryUnblockSlot(server)
		}
	}
	// Any server may have a free slot, so each round covers all of them.
	for shortage, previous := cell.slotShortage, 0; shortage > 0 && shortage != previous; {
		previous = shortage
		for _, server := range cell.servers {
			if cell.tryUnblockSlot(server) {
				shortage--
			}
		}
	}
}

func (cell *Cell) tryUnblockSlot(server *server) bool {
	if !server.isActive() || !server.capacity.TryUnblockSlot() {
		return false
	}
	cell.publishServer(server)
	return true
}
