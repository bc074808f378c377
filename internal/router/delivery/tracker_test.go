package delivery

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// newTransport returns an unstarted transport. name is "local" or "silent".
func newTransport(t *testing.T, network *memnet.Network, name string) *transport.Transport {
	addresses := map[string]string{"local": "local:1", "silent": "silent:1"}
	listener, err := network.Listen(addresses[name])
	testutil.RequireNoError(t, err)
	peers, err := transport.New(transport.Options{Name: name, Peers: addresses, Listener: listener, Dial: network.NewDialer(name)})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { peers.Close() })
	return peers
}

func startTracker(peers *transport.Transport) *Tracker {
	defer peers.Start()
	claimDelivery := func(context.Context, string, request.ID, string, bool) bool { return true }
	return NewTracker(peers, claimDelivery)
}

func startTrackers(t *testing.T) (*memnet.Network, map[string]*Tracker) {
	network, trackers := memnet.New(memnet.Options{}), map[string]*Tracker{}
	for _, name := range []string{"local", "silent"} {
		trackers[name] = startTracker(newTransport(t, network, name))
	}
	return network, trackers
}

func TestRetryTakesRequestOfSilentReplicaOnlyAfterTimeoutOfFirstTry(t *testing.T) {
	for _, timeout := range []time.Duration{0, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			network, trackers := startTrackers(t)
			id := request.NewID(0, time.Now())
			spec := &request.Spec{Retriable: true, Traits: uint32(openai.TraitUnstreamed), CallTimeout: timeout.Microseconds()}
			trackers["silent"].Hold(id)
			trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
			expectAttachment := func(name string, expected bool) {
				time.Sleep(2 * time.Second)
				_, _, isAttached := trackers["local"].Attach(t.Context(), spec)
				testutil.ExpectEqual(t, name, expected, isAttached)
			}
			expectAttachment("attached before the partition", false)
			network.Partition([]string{"local"}, []string{"silent"})
			expectAttachment("attached before the timeout", false)
			expectAttachment("attached after the timeout", timeout > 0)
		})
	}
}

func TestBackfillRepeatsFailedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, trackers := startTrackers(t)
		id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true}
		trackers["silent"].Hold(id)
		trackers["silent"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
		trackers["silent"].Release(id, true)
		trackers["local"].RecordLoad(nil)
		time.Sleep(time.Second)
		network.Partition([]string{"local"}, []string{"silent"})
		_, _, isAttached := trackers["local"].Attach(t.Context(), spec)
		testutil.ExpectEqual(t, "attached during the partition", false, isAttached)
		network.Heal()
		time.Sleep(10 * time.Second)
		_, _, isAttached = trackers["local"].Attach(t.Context(), spec)
		testutil.ExpectEqual(t, "attached after the partition", true, isAttached)
	})
}

func TestRetryTakesRequestOfRestartedRecipient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, trackers := startTrackers(t)
		id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true, Traits: uint32(openai.TraitUnstreamed)}
		trackers["silent"].index.swapState(id, absent, transferred)
		trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
		time.Sleep(time.Second)
		testutil.RequireNoError(t, checkAttachment(t, trackers["local"], spec))
	})
}

func checkAttachment(t *testing.T, tracker *Tracker, spec *request.Spec) error {
	if _, _, isAttached := tracker.Attach(t.Context(), spec); !isAttached {
		return errors.New("isAttached=false, expected true")
	}
	return nil
}

func TestHandoverPassesClaimOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, trackers := startTrackers(t)
		id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true}
		trackers["silent"].Hold(id)
		trackers["silent"].index.setClaim(id, "silent/1")
		trackers["silent"].Release(id, true)
		trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
		time.Sleep(time.Second)
		testutil.RequireNoError(t, checkAttachment(t, trackers["local"], spec))
		actual, isHeld := trackers["local"].GetClaim(id)
		testutil.ExpectEqual(t, "isHeld", true, isHeld)
		testutil.ExpectEqual(t, "claim", "silent/1", actual)
	})
}
