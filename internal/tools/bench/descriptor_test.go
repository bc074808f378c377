package bench

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/workload"
)

type countedConn struct {
	net.Conn
	release func()
}

func (conn countedConn) Close() error {
	conn.release()
	return conn.Conn.Close()
}

func TestIdleConnectionGivesItsDescriptorToAnotherTarget(t *testing.T) {
	rows := []workload.TraceRow{
		{OutputTokenCount: replyTokenCount}, {Offset: time.Second, OutputTokenCount: replyTokenCount},
	}
	synctest.Test(t, func(t *testing.T) {
		options := Options{Workload: workload.Options{Name: workload.Replay, Trace: rows}, SpreadsEvenly: true}
		options = serveReplicas(t, options, &scriptedGateway{})
		var isDescriptorInUse atomic.Bool
		dial := options.Dial
		options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if isDescriptorInUse.Swap(true) {
				return nil, syscall.EMFILE
			}
			conn, err := dial(ctx, network, address)
			return countedConn{conn, sync.OnceFunc(func() { isDescriptorInUse.Store(false) })}, err
		}
		recorded, err := Run(t.Context(), options)
		testutil.RequireNoError(t, err)
		exchanges := recorded.Requests[1].Clients[0].Exchanges
		testutil.ExpectEqual(t, "exchanges of the second request", 1, len(exchanges))
		testutil.ExpectEqual(t, "its error", "", exchanges[0].Error)
	})
}
