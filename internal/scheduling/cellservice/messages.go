package cellservice

import (
	"log/slog"

	"lengthwise/internal/cluster/transport"
)

// urgency tells whether a request waits for a message. Others share the next packet to their peer.
type urgency bool

const (
	urgent   urgency = true
	deferred urgency = false
)

type unmarshaler[Message any] interface {
	*Message
	UnmarshalVT([]byte) error
}

func registerHandler[Message any, Pointer unmarshaler[Message]](service *Service, kind transport.Kind, handle func(string, Pointer)) {
	service.options.Transport.HandleMessage(kind, func(from string, payload []byte) {
		message := Pointer(new(Message))
		if err := message.UnmarshalVT(payload); err != nil {
			service.enqueueLog(slog.LevelError, "cannot decode cell message", "peer", from, "kind", kind, "error", err)
		} else if service.ctx.Err() == nil {
			handle(from, message)
		}
	})
}

// send ignores a dropped message: the receiver detects the gap at the next heartbeat.
func (service *Service) send(to string, kind transport.Kind, message transport.Marshaler, urgency urgency) {
	if payload := transport.MustMarshal(message); urgency == urgent {
		service.options.Transport.Send(to, kind, payload)
	} else {
		service.options.Transport.SendDeferred(to, kind, payload)
	}
}

func (service *Service) routeSessionMessage(from string, message *SessionMessage) {
	instance := cellInstance{message.Header.getCellKey(), message.Header.GetEpoch()}
	if message.Header == nil || int(message.Header.Shard) >= service.options.ShardCount {
		return
	}
	service.mutex.RLock()
	hosted := service.hosts[instance]
	service.mutex.RUnlock()
	if hosted == nil && !message.Closed && !message.Snapshot.GetIsUnlinked() {
		hosted = service.startHost(instance)
	}
	if hosted != nil {
		hosted.post(func() { hosted.handleMessage(from, message) })
	}
}

// startHost returns nil unless this replica leads the cell's shard in that epoch and knows the pool.
// Cells start on demand, because a session may have applied another version of the catalog.
func (service *Service) startHost(instance cellInstance) *host {
	service.mutex.Lock()
	defer service.mutex.Unlock()
	session := service.sessions[sessionKey{instance.getShard(service.options.ShardCount), instance.epoch}]
	layout := service.pools[instance.model]
	if service.hosts[instance] != nil || session == nil || session.ctx.Err() != nil || layout == nil {
		return service.hosts[instance]
	}
	started := newHost(session.ctx, service, instance, layout)
	service.hosts[instance] = started
	service.goroutines.Go(func() {
		started.run()
		service.mutex.Lock()
		defer service.mutex.Unlock()
		delete(service.hosts, instance)
	})
	return started
}

func (service *Service) routeCellMessage(from string, message *CellMessage) {
	service.mutex.RLock()
	session := service.sessions[message.Header.getSessionKey()]
	service.mutex.RUnlock()
	if session == nil {
		if !service.mayHoldConnections(int(message.Header.GetShard())) {
			closed := &SessionMessage{Header: message.Header, Closed: true}
			service.send(from, transport.KindSessionMessage, closed, urgent)
		}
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
