package httpstream

import (
	"context"
	"slices"
)

// warming is a dial and verification that began before its request. connectionPool.mutex guards its fields.
type warming struct {
	fingerprint string
	// done is closed once connection or err is set. Both stay nil if the warming was cancelled.
	done       chan struct{}
	connection *connection
	err        error
	// isClaimed is set while a request waits for the result.
	isClaimed bool
}

// warmConnection dials and verifies server, for the first request that asks for a connection meanwhile or later.
func (pool *connectionPool) warmConnection(ctx context.Context, server string) {
	started := &warming{fingerprint: getFingerprint(ctx), done: make(chan struct{})}
	pool.mutex.Lock()
	pool.warmingByServer[server] = append(pool.warmingByServer[server], started)
	pool.mutex.Unlock()

	connection, err := pool.dialVerified(ctx, server)

	pool.mutex.Lock()
	remaining := slices.DeleteFunc(pool.warmingByServer[server], func(other *warming) bool { return other == started })
	if pool.warmingByServer[server] = remaining; len(remaining) == 0 {
		delete(pool.warmingByServer, server)
	}
	if started.connection = connection; ctx.Err() == nil {
		started.err = err
	}
	isClaimed := started.isClaimed
	close(started.done)
	pool.mutex.Unlock()
	if connection != nil && !isClaimed {
		pool.putIdle(connection)
	}
}

// awaitNewConnection is dialVerified, but takes the result of the oldest warming that no other request waits for.
// A request that dialed beside its own warming would start over, and leave the earlier connection to a later request.
func (pool *connectionPool) awaitNewConnection(ctx context.Context, server string) (*connection, error) {
	claimed := pool.claimWarming(server, getFingerprint(ctx))
	if claimed == nil {
		return pool.dialVerified(ctx, server)
	}
	select {
	case <-claimed.done:
	case <-ctx.Done():
	}
	pool.mutex.Lock()
	connection, err := claimed.connection, claimed.err
	claimed.isClaimed = false
	pool.mutex.Unlock()
	if connection == nil && err == nil {
		return pool.dialVerified(ctx, server)
	}
	return connection, err
}

func (pool *connectionPool) claimWarming(server, fingerprint string) *warming {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	for _, candidate := range pool.warmingByServer[server] {
		if !candidate.isClaimed && candidate.fingerprint == fingerprint {
			candidate.isClaimed = true
			return candidate
		}
	}
	return nil
}
