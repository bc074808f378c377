package transport

import (
	"context"
	"errors"
	"testing"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// startGuest starts a Transport outside the PeerNetwork, and returns a channel of its links.
func startGuest(t *testing.T, network *memnet.Network, options Options) (*Transport, chan Link) {
	t.Helper()
	options.Dial = network.NewDialer(options.Name)
	guest, err := New(options)
	testutil.RequireNoError(t, err)
	links := make(chan Link, 100)
	guest.HandleLinks(kindEcho, func(link Link) func([]byte) {
		links <- link
		return func([]byte) {}
	})
	guest.HandleCall(kindEcho, func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		return []byte(GetLink(ctx).GetPeerName()), nil
	})
	guest.Start()
	t.Cleanup(guest.Close)
	return guest, links
}

func TestNetworksShareAnAddressButNoRights(t *testing.T) {
	runPair(t, "cluster", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
		startGuest(t, network, Options{Name: "a", Network: FrontendNetwork, Host: a.Transport, Secret: "frontend"})
		startGuest(t, network, Options{Name: "a", Network: PartitionNetwork, Host: a.Transport, Secret: "cluster"})
		peers := map[string]string{"a": "a:1"}
		frontend, _ := startGuest(t, network, Options{Name: "f", Network: FrontendNetwork, Secret: "frontend", Peers: peers})
		impostor, _ := startGuest(t, network, Options{Name: "g", Network: PartitionNetwork, Secret: "frontend", Peers: peers})
		falsePeer := startReplica(t, network, "h", "frontend", "a")
		time.Sleep(time.Second)

		reply, err := frontend.CallAny(t.Context(), []string{"a", "unknown"}, kindEcho, nil)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "name of the call's link", "f", string(reply))
		_, err = frontend.CallAny(t.Context(), []string{"a", "unknown"}, kindBlock, nil)
		testutil.ExpectErrorContains(t, err, "no handler registered")
		for _, rejected := range []*Transport{impostor, falsePeer.Transport} {
			_, err = rejected.CallAny(t.Context(), []string{"a"}, kindEcho, nil)
			testutil.ExpectEqual(t, rejected.name+" is rejected", true,
				errors.Is(err, ErrUnreachable) && rejected.IsPeerRejecting("a"))
		}
		testutil.ExpectEqual(t, "peer count of the host", 1, len(a.GetStatus()))
	})
}

func TestSilenceEndsLinkAndForgetsUnlistedPeer(t *testing.T) {
	runPair(t, "", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
		server, serverLinks := startGuest(t, network, Options{Name: "a", Network: FrontendNetwork, Host: a.Transport})
		_, clientLinks := startGuest(t, network,
			Options{Name: "f", Network: FrontendNetwork, Peers: map[string]string{"a": "a:1"}})
		serverLink, clientLink := <-serverLinks, <-clientLinks
		network.PartitionOneWay([]string{"f"}, []string{"a"})
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "error of the server's link", context.Canceled, serverLink.GetContext().Err())
		testutil.ExpectEqual(t, "error of the client's link", context.Canceled, clientLink.GetContext().Err())
		testutil.ExpectEqual(t, "peer count of the server", 0, len(server.GetStatus()))
		network.Heal()
		_, err := (<-clientLinks).Call(t.Context(), kindEcho, nil)
		testutil.RequireNoError(t, err)
	})
}
