package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

func TestHandshakeCompletesOnSlowLinkAfterRetransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const secret, retransmissionDelay = "the secret of the cluster", time.Second
		network := memnet.New(memnet.Options{Latency: 400 * time.Millisecond})
		startReplica(t, network, "b", secret)
		listener, err := network.Listen("a:1")
		testutil.RequireNoError(t, err)
		dialer, err := New(Options{
			Name: "a", Peers: map[string]string{"b": "b:1"}, Secret: secret, Listener: listener,
			Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
				defer time.Sleep(retransmissionDelay)
				return network.NewDialer("a")(ctx, protocol, address)
			},
		})
		testutil.RequireNoError(t, err)
		defer dialer.Close()
		dialer.Start()
		time.Sleep(20 * time.Second)
		_, err = dialer.CallBulk(t.Context(), "b", kindEcho, nil)
		testutil.RequireNoError(t, err)
	})
}
