package transport

import "context"

// Link is one connection to a peer, for a protocol whose state lasts as long as that connection. Its messages arrive in
// order and without gaps until it ends. Outside the PeerNetwork, it also ends when the peer becomes Silent.
type Link struct{ connection *connection }

// LinkHandler is called for each new connection, before any of its frames is read. It returns the handler of the
// connection's messages of one kind, which owns each payload. Neither may block.
type LinkHandler func(link Link) (handleMessage func(payload []byte))

type connectionKey struct{}

// HandleLinks registers the handler of a message kind, in place of HandleMessage. It must precede Start.
func (t *Transport) HandleLinks(kind Kind, handler LinkHandler) { t.linkHandlers[kind] = handler }

// GetLink returns the link of the call whose handler got ctx. A local or a bulk call has the zero Link.
func GetLink(ctx context.Context) Link {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	return Link{c}
}

// GetPeerName returns the name of the other end.
func (link Link) GetPeerName() string { return link.connection.peer.name }

// GetContext returns a context that ends with the link.
func (link Link) GetContext() context.Context { return link.connection.ctx }

// Send queues a message without blocking and takes ownership of payload. A full queue ends the link.
func (link Link) Send(kind Kind, payload []byte) {
	link.sendMessage(frame{frameType: frameMessage, kind: kind, payload: payload})
}

// SendDeferred is Send for a message that may wait for the next packet, up to MaxDeferral.
func (link Link) SendDeferred(kind Kind, payload []byte) {
	link.sendMessage(frame{frameType: frameMessage, kind: kind, payload: payload, isDeferred: true})
}

func (link Link) sendMessage(message frame) {
	if c := link.connection; c.ctx.Err() == nil && c.sendFrame(message, maxQueueSize) {
		c.sent.Store(true)
	} else {
		c.cancel()
	}
}

// Call is Transport.Call on this link, in order with its messages.
func (link Link) Call(ctx context.Context, kind Kind, payload []byte) ([]byte, error) {
	result := link.connection.callPeer(ctx, frame{frameType: frameCall, kind: kind, payload: payload})
	return result.payload, result.err
}

// CallBulk is Transport.CallBulk to the link's peer. It first sends the deferred messages, as Call does, but is not
// ordered with them.
func (link Link) CallBulk(ctx context.Context, kind Kind, payload []byte) ([]byte, error) {
	link.connection.output.flushQueue()
	return link.connection.peer.transport.CallBulk(ctx, link.GetPeerName(), kind, payload)
}

// Close ends the link. The end that has the other's address dials again.
func (link Link) Close() { link.connection.cancel() }

// openLink returns the connection's message handlers by kind.
func (c *connection) openLink() map[Kind]func([]byte) {
	handlers := map[Kind]func([]byte){}
	for kind, open := range c.peer.transport.linkHandlers {
		handlers[kind] = open(Link{c})
	}
	return handlers
}
