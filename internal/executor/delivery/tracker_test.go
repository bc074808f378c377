package delivery

import (
	"context"
	"errors"
	"fmt"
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

func startTracker(peers *transport.Transport, areClaimsBinding bool) *Tracker {
	defer peers.Start()
	claimDelivery := func(context.Context, string, request.ID) (string, bool) { return peers.GetName() + "/1", true }
	return NewTracker(peers, claimDelivery, func() bool { return areClaimsBinding })
}

func startTrackers(t *testing.T, areClaimsBinding bool) (*memnet.Network, map[string]*Tracker) {
	network, trackers := memnet.New(memnet.Options{}), map[string]*Tracker{}
	for _, name := range []string{"local", "silent"} {
		trackers[name] = startTracker(newTransport(t, network, name), areClaimsBinding)
	}
	return network, trackers
}

func TestRetryTakesRequestOfSilentReplicaOnlyIfClaimsAreBinding(t *testing.T) {
	for _, areClaimsBinding := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network, trackers := startTrackers(t, areClaimsBinding)
			id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true, Traits: uint32(openai.TraitUnstreamed)}
			trackers["silent"].Hold(id)
			trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
			time.Sleep(time.Second)
			_, _, isAttached := trackers["local"].Attach(t.Context(), spec)
			testutil.ExpectEqual(t, "attached before the partition", false, isAttached)
			network.Partition([]string{"local"}, []string{"silent"})
			time.Sleep(2 * time.Second)
			_, _, isAttached = trackers["local"].Attach(t.Context(), spec)
			testutil.ExpectEqual(t, "attached during the partition", areClaimsBinding, isAttached)
		})
	}
}

func TestClaimWithoutSuffixIsNotHandedOver(t *testing.T) {
	for claim, expected := range map[string]string{"silent": "", "silent/1": "silent/1"} {
		synctest.Test(t, func(t *testing.T) {
			_, trackers := startTrackers(t, true)
			id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true}
			trackers["silent"].Hold(id)
			trackers["silent"].index.setClaim(id, claim)
			trackers["silent"].Release(id, true)
			trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
			time.Sleep(time.Second)
			trackers["local"].Attach(t.Context(), spec)
			actual, isHeld := trackers["local"].GetClaim(id)
			testutil.ExpectEqual(t, "isHeld", true, isHeld)
			testutil.ExpectEqual(t, "claim", expected, actual)
		})
	}
}

// The old leader commits a claim without its suffix. The executor delivers a request only under the committed claim.
func TestRetryTakesRequestThatWasClaimedUnderOldLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, trackers := memnet.New(memnet.Options{}), map[string]*Tracker{}
		id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true, Traits: uint32(openai.TraitUnstreamed)}
		summary := &request.Summary{Id: id[:], Spec: spec}
		for _, name := range []string{"local", "silent"} {
			peers := newTransport(t, network, name)
			claimDelivery := func(context.Context, string, request.ID) (string, bool) {
				if summary.IsFinished() {
					return "", false
				}
				summary.DeliveryClaimant = name
				return name, true
			}
			trackers[name] = NewTracker(peers, claimDelivery, func() bool { return true })
			trackers[name].RecordAcceptance(summary)
			peers.Start()
		}
		time.Sleep(time.Second)
		testutil.RequireNoError(t, checkAttachment(t, trackers["silent"], spec))
		trackers["silent"].Release(id, true)
		summary.Status, summary.FinishTime = request.Status_COMPLETED, time.Now().UnixMicro()
		for _, tracker := range trackers {
			tracker.RecordEnd(summary)
		}
		testutil.RequireNoError(t, checkAttachment(t, trackers["local"], spec))
		var violation error
		if claim, _ := trackers["local"].GetClaim(id); claim != summary.DeliveryClaimant {
			violation = fmt.Errorf("claim=%q, expected %q", claim, summary.DeliveryClaimant)
		}
		testutil.ExpectKnownBug(t, violation)
	})
}

func TestBackfillRepeatsFailedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, trackers := startTrackers(t, true)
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

func TestRetryTakesRequestOfRestartedRecipientBeforeUpgradeIsFinalized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, trackers := startTrackers(t, false)
		id, spec := request.NewID(0, time.Now()), &request.Spec{Retriable: true, Traits: uint32(openai.TraitUnstreamed)}
		trackers["silent"].index.swapState(id, absent, transferred)
		trackers["local"].RecordAcceptance(&request.Summary{Id: id[:], Spec: spec})
		time.Sleep(time.Second)
		testutil.ExpectKnownBug(t, checkAttachment(t, trackers["local"], spec))
	})
}

// The old replica offers every request that it is asked about, but has no handler for kindListUndelivered.
func TestBackfillFindsFinishedRequestOfOldReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{})
		oldPeer := newTransport(t, network, "silent")
		for kind, reply := range map[transport.Kind]state{kindQuery: abandoned, kindTake: transferred} {
			oldPeer.HandleCall(kind, func(context.Context, string, []byte) ([]byte, error) { return []byte{byte(reply)}, nil })
		}
		oldPeer.Start()
		tracker := startTracker(newTransport(t, network, "local"), false)
		tracker.RecordLoad(nil)
		time.Sleep(time.Second)
		testutil.ExpectKnownBug(t, checkAttachment(t, tracker, &request.Spec{Retriable: true}))
	})
}

func checkAttachment(t *testing.T, tracker *Tracker, spec *request.Spec) error {
	if _, _, isAttached := tracker.Attach(t.Context(), spec); !isAttached {
		return errors.New("isAttached=false, expected true")
	}
	return nil
}
