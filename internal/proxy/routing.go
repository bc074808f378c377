package proxy

import (
	"net/http"
	"net/url"
	"slices"
	"strings"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/request"
)

const maxCallerCount = 4096

// learnCaller records the caller that a replica derived from the credentials in header.
func (pool *pool) learnCaller(header http.Header, encodedCaller string) {
	caller, err := url.QueryUnescape(encodedCaller)
	if caller == "" || err != nil {
		return
	}
	digest := digestCredentials(header)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if len(pool.callers) >= maxCallerCount {
		clear(pool.callers)
	}
	pool.callers[digest] = caller
}

func (pool *pool) hasCaller(header http.Header) bool {
	caller, _ := pool.getDirectory(header)
	return caller != ""
}

// getDirectory returns the last directory, and the caller with the credentials in header, or "".
func (pool *pool) getDirectory(header http.Header) (caller string, view *directory.Directory) {
	digest := digestCredentials(header)
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.callers[digest], pool.directory
}

// findLeader returns the ready leader of the shard that stores key, or nil. A call that goes there saves a round trip.
// A wrong result, as for a key with escapes, costs only that round trip. See journal/proxy.md.
func (pool *pool) findLeader(header http.Header, key string) *replica {
	caller, view := pool.getDirectory(header)
	if caller == "" {
		return nil
	}
	leader := view.FindLeader(request.DigestKey(caller, strings.Trim(key, `"`)))
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return pool.findReadyMemberLocked(view, leader)
}

// findReadyMemberLocked returns a ready replica that is the member of view with the given index, which may be -1.
func (pool *pool) findReadyMemberLocked(view *directory.Directory, index int) *replica {
	for _, known := range pool.replicas {
		if index >= 0 && known.memberID == view.Members[index].ID && known.getState() == stateReady {
			return known
		}
	}
	return nil
}

// hasReachedMemberLocked reports whether that member has ever answered a probe.
func (pool *pool) hasReachedMemberLocked(view *directory.Directory, index int) bool {
	return index >= 0 && slices.ContainsFunc(pool.replicas, func(known *replica) bool {
		return known.memberID == view.Members[index].ID && !known.isLoadBalancer
	})
}
