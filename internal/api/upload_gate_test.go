package api

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (backend *fakeBackend) IsKeyUnused(_ context.Context, caller, key string) (bool, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	_, exists := backend.idsByKey[[2]string{caller, key}]
	return !exists, backend.err
}

// slowBackend stores one body at a time, at 100 MB/s.
type slowBackend struct {
	*fakeBackend
	turn chan struct{}
}

func (backend slowBackend) Submit(ctx context.Context, spec *request.Spec, key string) (request.ID, error) {
	if len(spec.Body) > minGatedBytes {
		backend.turn <- struct{}{}
		time.Sleep(time.Duration(len(spec.Body)) * 10 * time.Nanosecond)
		<-backend.turn
	}
	return backend.fakeBackend.Submit(ctx, spec, key)
}

func runWithSlowBackend(t *testing.T, test func(f *fixture)) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = completeImmediately
		f.server.options.Backend = slowBackend{f.backend, make(chan struct{}, 1)}
		test(f)
	})
}

func buildLargeBody(size int) string {
	return strings.Replace(chatBody, "Hi", strings.Repeat("a", size), 1)
}

func TestExcessBytesAreRefusedAtOnce(t *testing.T) {
	const requestCount, storeTime = 300, 5 * time.Millisecond
	body := buildLargeBody(500_000)
	for _, testCase := range []struct {
		interval                 time.Duration
		minAccepted, maxAccepted int
	}{{storeTime * 10 / 9, requestCount, requestCount}, {storeTime / 2, requestCount / 2, requestCount * 3 / 4}} {
		runWithSlowBackend(t, func(f *fixture) {
			var clients sync.WaitGroup
			accepted := make(chan struct{}, requestCount)
			for index := range requestCount {
				clients.Go(func() {
					startTime := time.Now()
					response := f.sendPost(chatPath, body, fmt.Sprint("Idempotency-Key: ", index))
					if response.status == http.StatusOK {
						accepted <- struct{}{}
						response.readBody(http.StatusOK)
						testutil.ExpectInRange(f, "virtual time until acceptance", 0, 4*overdueTime, time.Since(startTime))
						return
					}
					response.assertError(http.StatusTooManyRequests, "overloaded")
					testutil.ExpectInRange(f, "virtual time until refusal", 0, 100*time.Millisecond, time.Since(startTime))
				})
				time.Sleep(testCase.interval)
			}
			clients.Wait()
			testutil.ExpectInRange(f, "accepted requests", testCase.minAccepted, testCase.maxAccepted, len(accepted))
		})
	}
}

func TestBacklogRefusesOnlyNewLargeBodies(t *testing.T) {
	runWithSlowBackend(t, func(f *fixture) {
		body := buildLargeBody(100_000)
		f.sendPost(chatPath, body, "Idempotency-Key: stored").readBody(http.StatusOK)
		var clients sync.WaitGroup
		defer clients.Wait()
		sendImage := func() {
			clients.Go(func() { f.sendPost(chatPath, buildLargeBody(28_000_000)).readBody(http.StatusOK) })
			synctest.Wait()
		}
		sendImage()
		time.Sleep(overdueTime + 50*time.Millisecond)
		f.sendPost(chatPath, body).readBody(http.StatusOK)

		sendImage()
		sendImage()
		time.Sleep(overdueTime + 50*time.Millisecond)
		f.sendPost(chatPath, body).assertError(http.StatusTooManyRequests, "overloaded")
		f.sendPost(chatPath, body, "Idempotency-Key: new").assertError(http.StatusTooManyRequests, "overloaded")
		f.sendPost(chatPath, chatBody).readBody(http.StatusOK)
		f.sendPost(chatPath, body, "Idempotency-Key: stored").readBody(http.StatusOK)
	})
}
