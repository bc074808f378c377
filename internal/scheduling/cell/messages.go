package cell

import "lengthwise/internal/cluster/transport"

const (
	kindSessionMessage transport.Kind = 32 + iota
	kindCellMessage
	kindAnnouncement
	kindServerSample
	kindCapacityProbe
)

type marshaler interface{ MarshalVT() ([]byte, error) }

type unmarshaler[Message any] interface {
	*Message
	UnmarshalVT([]byte) error
}

func registerHandler[Message any, Pointer unmarshaler[Message]](service *Service, kind transport.Kind, handle func(string, Pointer)) {
	service.options.Transport.HandleMessage(kind, func(from string, payload []byte) {
		message := Pointer(new(Message))
		if err := message.UnmarshalVT(payload); err != nil {
			service.options.Logger.Error("cannot decode cell message", "peer", from, "kind", kind, "error", err)
		} else if service.ctx.Err() == nil {
			handle(from, message)
		}
	})
}

// send ignores a dropped message: the receiver detects the gap at the next heartbeat.
func (service *Service) send(to string, kind transport.Kind, message marshaler) {
	payload, err := message.MarshalVT()
	if err != nil {
		service.options.Logger.Error("cannot encode cell message", "kind", kind, "error", err)
		return
	}
	service.options.Transport.Send(to, kind, payload)
}

func (service *Service) routeSessionMessage(from string, message *SessionMessage) {
	instance := cellInstance{message.Header.getCellKey(), message.Header.GetEpoch()}
	if message.Header == nil || int(message.Header.Shard) >= service.options.ShardCount {
		return
	}
	service.mutex.RLock()
	hosted := service.cells[instance]
	service.mutex.RUnlock()
	if hosted == nil && !message.Closed {
		hosted = service.startCell(instance)
	}
	if hosted != nil {
		hosted.update(func() { hosted.handleMessage(from, message) })
	}
}

// startCell returns nil unless this replica leads the cell's shard in that epoch and knows the pool.
// Cells start on demand, because the number of cells need not match the local topology.
func (service *Service) startCell(instance cellInstance) *cell {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	host := service.sessions[sessionKey{instance.getShard(service.options.ShardCount), instance.epoch}]
	layout := service.pools[instance.model]
	if service.cells[instance] != nil || host == nil || host.ctx.Err() != nil || layout == nil {
		return service.cells[instance]
	}
	started := newCell(host.ctx, service, instance, layout)
	service.cells[instance] = started
	service.goroutines.Go(func() {
		started.run()
		service.mutex.Lock()
		defer service.mutex.Unlock()
		delete(service.cells, instance)
	})
	return started
}

func (service *Service) routeCellMessage(from string, message *CellMessage) {
	service.mutex.RLock()
	session := service.sessions[message.Header.getSessionKey()]
	service.mutex.RUnlock()
	if session == nil {
		service.send(from, kindSessionMessage, &SessionMessage{Header: message.Header, Closed: true})
		return
	}
	session.handleMessage(message)
}

func (service *Service) handleAnnouncement(from string, announcement *Announcement) {
	shard := int(announcement.Shard)
	if shard >= service.options.ShardCount {
		return
	}
	service.observeLeader(shard, leadership{from, announcement.Term})
	for _, session := range service.listSessions() {
		session.probeLinks(shard)
		session.refreshLinks()
	}
}
