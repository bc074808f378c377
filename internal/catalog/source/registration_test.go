package source

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

const (
	firstSidecar, secondSidecar = "sidecar://a:1", "sidecar://b:1"
	// settleTime covers a lease, the renewal that advances the clock past it, and a poll.
	settleTime = registration.LeaseDuration + 2*registration.RenewalInterval + time.Second
)

// registrationFixture is a replica that receives the leases, and a leader in another partition that reads them.
type registrationFixture struct {
	t        *testing.T
	receiver *registration.Relay
	leases   registration.Table
	// isUnreachable keeps the sidecars from the receiver, and isPartitionLost the leader from a third partition.
	isUnreachable, isPartitionLost atomic.Bool
}

func runRegistrationTest(t *testing.T, test func(*registrationFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &registrationFixture{t: t}
		leader := registration.NewRelay(registration.RelayOptions{
			Table: &f.leases, ReachesAllPartitions: func() bool { return !f.isPartitionLost.Load() },
		})
		f.receiver = registration.NewRelay(registration.RelayOptions{
			Table: new(registration.Table), AllowsRegistration: func(model string) bool { return model != "closed" },
			CheckReady: func() error { return nil }, ReachesAllPartitions: func() bool { return true },
			Broadcast: func(payload []byte) { leader.HandleMessage("", payload) },
		})
		go f.receiver.Run(t.Context())
		test(f)
	})
}

func (f *registrationFixture) watchPool() *watchedList {
	pool := &config.Pool{Model: "chat", Slots: 4, Sources: []config.Source{{Registration: true, Zone: "east"}}}
	return watchList(f.t, ListSources(pool, nil, &f.leases)[0])
}

// startSidecar returns a function that ends the sidecar, with or without a release. One of its two replicas is down.
func (f *registrationFixture) startSidecar(lease registration.Lease) (stop func(releases bool)) {
	var isKilled atomic.Bool
	ctx, cancel := context.WithCancel(f.t.Context())
	refuseLeases := func(context.Context, []registration.Lease) error { return errors.New("connection refused") }
	sendLeases := func(ctx context.Context, leases []registration.Lease) error {
		if f.isUnreachable.Load() || isKilled.Load() {
			return refuseLeases(ctx, leases)
		}
		return f.receiver.Submit(leases)
	}
	go registration.Registrar{
		Leases: []registration.Lease{lease}, Replicas: []registration.SendFunc{refuseLeases, sendLeases},
		Logger: slog.New(slog.DiscardHandler),
	}.Run(ctx)
	return func(releases bool) {
		isKilled.Store(!releases)
		cancel()
	}
}

func TestLeaseEndsByReleaseOrExpiry(t *testing.T) {
	runRegistrationTest(t, func(f *registrationFixture) {
		list := f.watchPool()
		f.startSidecar(registration.Lease{Model: "other", URL: "sidecar://c:1"})
		stopFirst := f.startSidecar(registration.Lease{Model: "chat", URL: "SIDECAR://A:1/", Slots: 8, IsPreemptible: true})
		stopSecond := f.startSidecar(registration.Lease{Model: "chat", URL: secondSidecar})
		list.expectAfter(time.Second, "", firstSidecar, secondSidecar)
		testutil.ExpectEqual(f.t, "server", config.Server{URL: firstSidecar, Slots: 8, Zone: "east", Preemptible: true},
			list.endpoints[firstSidecar].Server)
		list.expectAfter(time.Hour, "", firstSidecar, secondSidecar)
		testutil.ExpectEqual(f.t, "changes", 2, list.changeCount)
		stopFirst(true)
		list.expectAfter(time.Second, "", secondSidecar)
		stopSecond(false)
		list.expectAfter(registration.LeaseDuration-2*registration.RenewalInterval, "", secondSidecar)
		list.expectAfter(4*registration.RenewalInterval, "")
	})
}

func TestLateReleaseKeepsTheLeaseOfSuccessor(t *testing.T) {
	runRegistrationTest(t, func(f *registrationFixture) {
		list := f.watchPool()
		stop := f.startSidecar(registration.Lease{Model: "chat", URL: firstSidecar, Instance: "old"})
		time.Sleep(time.Second)
		f.startSidecar(registration.Lease{Model: "chat", URL: firstSidecar, Instance: "new"})
		time.Sleep(time.Second)
		stop(true)
		list.expectAfter(time.Second, "", firstSidecar)
	})
}

func TestNoLeaseExpiresWhileRenewalsCannotArrive(t *testing.T) {
	runRegistrationTest(t, func(f *registrationFixture) {
		list := f.watchPool()
		f.startSidecar(registration.Lease{Model: "chat", URL: firstSidecar})
		time.Sleep(registration.RenewalInterval / 2)
		stop := f.startSidecar(registration.Lease{Model: "chat", URL: secondSidecar})
		time.Sleep(settleTime)
		f.isUnreachable.Store(true)
		list.expectAfter(time.Hour, "no sidecar has renewed a lease", firstSidecar, secondSidecar)
		f.isUnreachable.Store(false)
		list.expectAfter(settleTime, "", firstSidecar, secondSidecar)
		testutil.ExpectEqual(f.t, "changes", 2, list.changeCount)

		f.isPartitionLost.Store(true)
		stop(false)
		list.expectAfter(time.Hour, "", firstSidecar, secondSidecar)
		f.isPartitionLost.Store(false)
		list.expectAfter(settleTime, "", firstSidecar)
	})
}

func TestNewLeaderHasPartialListUntilEverySidecarCouldRenew(t *testing.T) {
	runRegistrationTest(t, func(f *registrationFixture) {
		list := f.watchPool()
		list.expectAfter(time.Hour, "no sidecar has renewed a lease")
		stop := f.startSidecar(registration.Lease{Model: "chat", URL: firstSidecar})
		list.expectAfter(registration.LeaseDuration, "", firstSidecar)
		testutil.ExpectEqual(f.t, "partial after the first renewals", true, list.checkPartial())
		list.expectAfter(settleTime, "", firstSidecar)
		testutil.ExpectEqual(f.t, "partial after a lease", false, list.checkPartial())

		successor := f.watchPool()
		successor.expectAfter(0, "", firstSidecar)
		testutil.ExpectEqual(f.t, "partial for a successor", true, successor.checkPartial())
		stop(true)
		successor.expectAfter(time.Hour, "")
		testutil.ExpectEqual(f.t, "partial after the last release", false, successor.checkPartial())
	})
}

func TestInvalidLeasesAreRefusedAsAWhole(t *testing.T) {
	runRegistrationTest(t, func(f *registrationFixture) {
		list, valid := f.watchPool(), registration.Lease{Model: "chat", URL: firstSidecar}
		for lease, expected := range map[registration.Lease]string{
			{Model: "closed", URL: secondSidecar}:                 "expected a pool with the source {registration: true}",
			{Model: "chat", URL: "http://b:1"}:                    "expected sidecar://HOST:PORT",
			{Model: "chat", URL: "sidecar://0.0.0.0:1"}:           "a host that the replicas can reach",
			{Model: "chat", URL: "sidecar://b"}:                   "url: invalid URL",
			{Model: "chat", URL: secondSidecar, Slots: -1}:        "-1",
			{Model: "chat", URL: secondSidecar, Slots: 1 << 30}:   "slots: expected 1 to",
			{Model: "chat", URL: secondSidecar, Zone: "far east"}: "zone: expected a name",
		} {
			testutil.ExpectErrorContains(f.t, f.receiver.Submit([]registration.Lease{valid, lease}), expected)
		}
		testutil.ExpectErrorContains(f.t, f.receiver.Submit(nil), "found 0 leases")
		list.expectAfter(time.Second, "")
	})
}
