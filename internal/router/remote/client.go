package remote

import (
	"context"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/router"
)

// ClientOptions configures a Client.
type ClientOptions struct {
	// Transport has not been started. Its peers are the replicas that the client uses.
	Transport *transport.Transport
	// AddReaders, if set, is told each change in the number of subscriptions to live requests.
	AddReaders func(delta int)
}

// Client is one process's access to the partitions of the replicas to which it has links.
type Client struct {
	options   ClientOptions
	startTime time.Time

	mutex    sync.Mutex
	sessions []*session
	backends map[uint8]*Backend
}

// NewClient registers the client's handler. Closing the transport stops the client.
func NewClient(options ClientOptions) *Client {
	if options.AddReaders == nil {
		options.AddReaders = func(int) {}
	}
	client := &Client{options: options, startTime: time.Now(), backends: map[uint8]*Backend{}}
	options.Transport.HandleLinks(transport.KindRemoteUpdates, client.openSession)
	return client
}

// GetBackend returns the backend of a partition, which fails every operation while no replica of it is connected.
func (client *Client) GetBackend(partition uint8) *Backend {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.getBackendLocked(partition)
}

func (client *Client) getBackendLocked(partition uint8) *Backend {
	if client.backends[partition] == nil {
		backend := &Backend{partition: partition, addReaders: client.options.AddReaders, mirrors: map[mirrorKey]*mirror{}}
		backend.Submitter = router.NewSubmitter(backend)
		backend.routes.Store(&routeTable{
			readyError: errNoReplica, routableError: errNoReplica, waitDeadline: client.startTime.Add(executor.OperationTimeout),
		})
		client.backends[partition] = backend
	}
	return client.backends[partition]
}

func (client *Client) openSession(link transport.Link) (handleUpdates func([]byte)) {
	opened := &session{link: link, receivers: map[uint64]*receiver{}}
	opened.keyBatcher = router.KeyBatcher{
		Context: link.GetContext(), Go: func(run func()) { go run() }, RunRound: opened.runKeyRound,
	}
	opened.setStatus = func(status *Status) { client.setStatus(opened, status) }
	context.AfterFunc(link.GetContext(), func() {
		client.setStatus(opened, nil)
		opened.failReceivers()
	})
	return opened.handleUpdates
}

// setStatus rebuilds the routes that changed's status affects. A nil status removes the session.
func (client *Client) setStatus(changed *session, status *Status) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	previous := changed.status
	client.sessions = slices.DeleteFunc(client.sessions, func(other *session) bool { return other == changed })
	if changed.status = status; len(status.GetShards()) > 0 && changed.isOpen() {
		client.sessions = append(client.sessions, changed)
	}
	for _, affected := range []*Status{previous, status} {
		if len(affected.GetShards()) > 0 {
			backend := client.getBackendLocked(uint8(affected.Partition))
			backend.routes.Store(backend.routes.Load().rebuild(backend.partition, client.sessions, status == nil))
		}
	}
}
