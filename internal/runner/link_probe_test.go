package runner_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/sidecar"
)

// forgettableConnection drops its writes while isForgotten is set.
type forgettableConnection struct {
	net.Conn
	isForgotten *atomic.Bool
}

func (connection forgettableConnection) Write(data []byte) (int, error) {
	if connection.isForgotten.Load() {
		return len(data), nil
	}
	return connection.Conn.Write(data)
}

func TestOneSilentConnectionReplacesTheOtherForgottenOnes(t *testing.T) {
	const otherServer = "sidecar://other:7100"
	runInWorld(t, func(t *testing.T, w *world) {
		other := sidecar.New(sidecar.Options{
			EngineAddress: "engine:8000", Credentials: w.deriveCredentials(w.secret),
			Dial: w.network.NewDialer("other"), Logger: discardLogger,
		})
		listener := w.listen("other:7100")
		t.Cleanup(func() { _ = listener.Close() })
		go func() { _ = other.Serve(t.Context(), listener) }()
		var isForgotten atomic.Bool
		w.wrapConnection = func(connection net.Conn) net.Conn {
			if isForgotten.Load() {
				return connection
			}
			return forgettableConnection{connection, &isForgotten}
		}
		caller := w.startReplica("a")
		caller.SetSlotCount(model, otherServer, slotCount)
		time.Sleep(time.Second)
		isForgotten.Store(true)
		w.start(caller, w.newStart(sidecarServer, 10, "")).waitForEnd(request.StopReason_SERVER_FAILED, time.Second)
		time.Sleep(time.Second)
		w.start(caller, w.newStart(otherServer, 10, "")).expectWholeReply(10)
	})
}
