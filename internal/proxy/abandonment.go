package proxy

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
)

// keyHoldTimeout is the time for which the key of an unanswered SDK call waits for the SDK's retry.
// The official SDKs wait at most 8 s between tries, unless Retry-After asks for more.
const keyHoldTimeout = 10 * time.Second

// credentialHeaders are the headers that identify a caller.
var credentialHeaders = []string{"Authorization", "X-Api-Key"}

// fingerprint is equal for a call and its SDK's retry.
type fingerprint [sha256.Size]byte

func computeFingerprint(source *http.Request, body []byte) *fingerprint {
	credentials, hash := digestCredentials(source.Header), sha256.New()
	_, _ = fmt.Fprintf(hash, "%x %s ", credentials, source.URL.Path) // Writes to a hash cannot fail.
	_, _ = hash.Write(body)
	return (*fingerprint)(hash.Sum(nil))
}

func digestCredentials(header http.Header) [sha256.Size]byte {
	var text []byte
	for _, name := range credentialHeaders {
		text = append(append(text, header.Get(name)...), '\n')
	}
	return sha256.Sum256(text)
}

// heldKey is the key of a call whose client got no answer. No other call uses it, so one retry may take it.
type heldKey struct {
	call *call
	// taken is closed when a retry takes the key.
	taken chan struct{}
}

type heldKeys struct {
	mutex         sync.Mutex
	byFingerprint map[fingerprint][]*heldKey
}

func (keys *heldKeys) addKey(digest fingerprint, held *heldKey) {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	if keys.byFingerprint == nil {
		keys.byFingerprint = map[fingerprint][]*heldKey{}
	}
	keys.byFingerprint[digest] = append(keys.byFingerprint[digest], held)
}

// takeKey removes and returns selected, or the oldest key if selected is nil. It returns nil if there is none.
func (keys *heldKeys) takeKey(digest fingerprint, selected *heldKey) *heldKey {
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	candidates := keys.byFingerprint[digest]
	index := slices.IndexFunc(candidates, func(held *heldKey) bool { return selected == nil || held == selected })
	if index < 0 {
		return nil
	}
	held := candidates[index]
	if keys.byFingerprint[digest] = slices.Delete(candidates, index, index+1); len(candidates) == 1 {
		delete(keys.byFingerprint, digest)
	}
	close(held.taken)
	return held
}

func (call *call) adoptHeldKey() {
	if held := call.proxy.heldKeys.takeKey(*call.fingerprint, nil); held != nil {
		call.key = held.call.key
		call.isInDoubt.Store(true)
		if id := held.call.requestID.Load(); id != nil {
			call.recordAcceptance(*id)
		}
	}
}

// handleDisconnect keeps a call going until its request has an ID. An earlier stop could not cancel a request that
// a replica is just storing.
func (call *call) handleDisconnect() {
	if !call.hasResponded.Load() {
		call.abandonRequest()
	}
	if call.isCancellable {
		select {
		case <-call.accepted:
		case <-call.ctx.Done():
		}
	}
	timing.Sleep(call.ctx, lingerTimeout)
	call.stop()
}

// isObsolete reports that a further attempt would start a request only to cancel it.
func (call *call) isObsolete() bool {
	return call.source.Context().Err() != nil && !call.isInDoubt.Load()
}

// abandonRequest cancels the request of a call that does not deliver its result, unless the SDK's retry takes the key
// first. An SDK does not retry once it has a successful response's headers. A client that has those can return with
// the ID, as after a page reload, so its request is only released.
func (call *call) abandonRequest() {
	proxy := call.proxy
	call.abandonOnce.Do(func() {
		if call.key == "" {
			return
		}
		// Past the limit a request runs to its end, behind all requests that have a reader.
		if proxy.cancellationCount.Add(1) > int64(proxy.options.MaxConnections) {
			proxy.cancellationCount.Add(-1)
			return
		}
		var held *heldKey
		operation := "cancel"
		if call.hasResponded.Load() {
			operation = "release"
		} else if call.fingerprint != nil {
			held = &heldKey{call: call, taken: make(chan struct{})}
			proxy.heldKeys.addKey(*call.fingerprint, held)
		}
		proxy.cancellations.Go(func() {
			defer proxy.cancellationCount.Add(-1)
			if held != nil && !call.waitForExpiry(held) {
				call.stop()
				return
			}
			<-call.ctx.Done()
			if id := call.requestID.Load(); id != nil && call.isCancellable {
				call.endRequest(*id, operation)
			}
		})
	})
}

// waitForExpiry returns false if a retry has taken the key.
func (call *call) waitForExpiry(held *heldKey) bool {
	select {
	case <-held.taken:
	case <-call.proxy.clientsClosed:
	case <-time.After(keyHoldTimeout):
	}
	return call.proxy.heldKeys.takeKey(*call.fingerprint, held) != nil
}

func (call *call) endRequest(requestID, operation string) {
	proxy := call.proxy
	ctx, cancel := context.WithTimeout(proxy.ctx, proxy.options.RetryTimeout)
	defer cancel()
	response, err := call.sendWithCredentials(ctx, http.MethodPost, "/v1/requests/"+requestID+"/"+operation)
	if err == nil {
		if _ = response.Body.Close(); response.StatusCode/100 != 2 && response.StatusCode != http.StatusGone {
			err = fmt.Errorf("status=%d, expected success", response.StatusCode)
		}
	}
	if err != nil {
		proxy.options.Logger.Warn("cannot cancel the request of a client that left",
			"request_id", requestID, "operation", operation, "error", err)
		return
	}
	proxy.counters.cancellations.Add(1)
}
