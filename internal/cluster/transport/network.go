package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"time"
)

// Network is a set of processes that have the same rights. The networks of a replica share its peer address, and each
// has its own Transport, key and handlers. So a member of one can neither call nor be counted by another.
type Network uint8

const (
	// PeerNetwork connects the replicas of one partition.
	PeerNetwork Network = iota
	// PartitionNetwork connects the replicas of different partitions.
	PartitionNetwork
	// FrontendNetwork connects front ends to replicas.
	FrontendNetwork
)

var errSecretMismatch = fmt.Errorf(
	"%w: cluster secret mismatch, expected the same LENGTHWISE_CLUSTER_SECRET on every replica", errRejected)

var networks = [...]struct {
	magic, keySalt string
	mismatchError  error
}{
	PeerNetwork:      {protocolMagic, keySalt, errSecretMismatch},
	PartitionNetwork: {"LWPART", "lengthwise partition key 1", errSecretMismatch},
	FrontendNetwork: {"LWFRNT", "lengthwise front end key 1", fmt.Errorf("%w: front end secret mismatch, "+
		"expected the same LENGTHWISE_FRONTEND_SECRET on the replicas and the front end", errRejected)},
}

// GetNetwork returns Options.Network.
func (t *Transport) GetNetwork() Network { return t.network }

// dispatchSocket passes an accepted socket to the Transport of the network that its preamble names.
func (t *Transport) dispatchSocket(socket net.Conn, endHandshake func()) {
	received := make([]byte, preambleSize)
	keepOpen := context.AfterFunc(t.ctx, func() { _ = socket.Close() })
	_ = socket.SetReadDeadline(time.Now().Add(handshakeTimeout)) // A closed socket also fails the read.
	_, err := io.ReadFull(socket, received)
	_ = socket.SetReadDeadline(time.Time{})
	target := t
	for network := range t.guests {
		if guest := t.guests[network].Load(); guest != nil && bytes.HasPrefix(received, []byte(networks[network].magic)) {
			target = guest
		}
	}
	target.mutex.Lock()
	defer target.mutex.Unlock()
	if keepOpen() && err == nil && target.started && target.ctx.Err() == nil {
		target.goroutines.Go(func() { target.serveSocket(socket, received, endHandshake) })
		return
	}
	_ = socket.Close()
	endHandshake()
}

// forgetPeer removes an unlisted peer without a connection, because front ends come and go under new names.
func (t *Transport) forgetPeer(p *peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.getPeer(p.name) == p && p.getAddress() == "" && p.connection.Load() == nil {
		peers := maps.Clone(*t.peers.Load())
		delete(peers, p.name)
		t.peers.Store(&peers)
		p.cancel()
	}
}

// CallAny is Call to one of the named peers after another, from a random one on, until one replies.
func (t *Transport) CallAny(ctx context.Context, names []string, kind Kind, payload []byte) ([]byte, error) {
	return callAny(names, func(name string) ([]byte, error) { return t.Call(ctx, name, kind, payload) })
}

// CallAnyBulk is CallAny for a large payload or reply.
func (t *Transport) CallAnyBulk(ctx context.Context, names []string, kind Kind, payload []byte) ([]byte, error) {
	return callAny(names, func(name string) ([]byte, error) { return t.CallBulk(ctx, name, kind, payload) })
}

// callAny prefers a handler's error to ErrUnreachable.
func callAny(names []string, call func(name string) ([]byte, error)) ([]byte, error) {
	failure := ErrUnreachable
	for _, index := range rand.Perm(len(names)) {
		reply, err := call(names[index])
		if err == nil {
			return reply, nil
		}
		if !errors.Is(err, ErrUnreachable) {
			failure = err
		}
	}
	return nil, failure
}
