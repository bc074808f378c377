package transport

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/testing/memnet"
)

func TestDeferredMessageSharesNextWriteOrLeavesAfterMaxDeferral(t *testing.T) {
	runPair(t, "", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		received := make(chan string, 3)
		b.HandleMessage(kindEcho, func(_ string, payload []byte) { received <- string(payload) })
		time.Sleep(tickInterval / 4) // away from the pings
		writeCount := a.GetStatus()[0].WriteCount
		a.SendDeferred("b", kindEcho, []byte("1"))
		time.Sleep(5 * time.Millisecond)
		a.Send("b", kindEcho, []byte("2"))
		if actual := <-received + <-received; actual != "12" || a.GetStatus()[0].WriteCount != writeCount+1 {
			t.Errorf(`expected "12" in one write, actual %q in %d`, actual, a.GetStatus()[0].WriteCount-writeCount)
		}
		startTime := time.Now()
		a.SendDeferred("b", kindEcho, []byte("3"))
		if <-received; time.Since(startTime) < MaxDeferral || time.Since(startTime) > MaxDeferral+2*time.Millisecond {
			t.Errorf("expected delivery one network delay after %s, actual %s", MaxDeferral, time.Since(startTime))
		}
	})
}

func TestBulkCallsBypassTheMessageConnection(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, _ *memnet.Network, a, _ *testReplica) {
		payload := bytes.Repeat([]byte("bulk"), 64<<10)
		var calls sync.WaitGroup
		for range 3 * maxBulkCalls {
			calls.Go(func() {
				if reply, err := a.CallBulk(t.Context(), "b", kindEcho, payload); err != nil || !bytes.Equal(reply, payload) {
					t.Errorf("expected the payload, actual %d bytes and error %v", len(reply), err)
				}
			})
		}
		calls.Wait()
		if actual := a.GetStatus()[0].SentByteCount; actual > 1000 {
			t.Errorf("expected only pings on the message connection, actual %d bytes", actual)
		}
	})
}

func TestBulkCallEndsWithItsContextOrPeer(t *testing.T) {
	runPair(t, "", func(t *testing.T, network *memnet.Network, a, b *testReplica) {
		const kindObserve = kindBlock + 1
		handlerEnded := make(chan struct{})
		b.HandleCall(kindObserve, func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
			<-ctx.Done()
			close(handlerEnded)
			return nil, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := a.CallBulk(ctx, "b", kindObserve, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected DeadlineExceeded, actual %v", err)
		}
		<-handlerEnded
		time.AfterFunc(time.Second, func() { network.SetSilent("b", true) })
		if _, err := a.CallBulk(t.Context(), "b", kindBlock, nil); !errors.Is(err, ErrUnreachable) {
			t.Errorf("expected ErrUnreachable, actual %v", err)
		}
	})
}

func TestDeferralReachesTheCallerOnBothLanes(t *testing.T) {
	runPair(t, "", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		const kindDefer = kindBlock + 1
		b.HandleCall(kindDefer, func(ctx context.Context, _ string, payload []byte) ([]byte, error) {
			deferral.Report(ctx, 5*time.Second)
			time.Sleep(5 * time.Second)
			return payload, nil
		})
		for _, call := range []func(context.Context, string, Kind, []byte) ([]byte, error){a.Call, a.CallBulk, a.CallBulk} {
			ctx, cancel := deferral.WithTimeout(t.Context(), time.Second)
			if reply, err := call(ctx, "b", kindDefer, []byte("late")); err != nil || string(reply) != "late" {
				t.Errorf("expected the late reply, actual %q and error %v", reply, err)
			}
			cancel()
		}
	})
}
