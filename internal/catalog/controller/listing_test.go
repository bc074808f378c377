package controller

import (
	"errors"
	"testing"
	"time"

	"lengthwise/internal/catalog/source"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

func TestFailingLookupFreezesOnlyItsOwnAddresses(t *testing.T) {
	runTest(t, func(f *fixture) {
		other := f.newSource("other")
		f.pools[0].Sources = append(f.pools[0].Sources, other)
		f.reloadPools()
		f.startServers(testModel, "", second, third)
		other.listServers(second)
		f.addServers(first)
		f.main.sendUpdate(source.Update{Err: errors.New("no answer")})
		testutil.ExpectEqual(f.t, "error", "replica gw1 cannot read main: no answer", f.getPool().SourceError)
		f.replaceController()
		other.unlistServers(second)
		other.listServers(third)
		f.expectServers("first third")
		f.main.listServers()
		f.expectServers("third")
		testutil.ExpectEqual(f.t, "error", "", f.getPool().SourceError)
	})
}

func TestPartialListAddsServersAndDeletesNone(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first)
		f.main.sendUpdate(source.Update{Err: errors.New("no answer")})
		f.replaceController()
		f.startServers(testModel, "", second)
		added := source.Endpoint{Server: config.Server{URL: second, Slots: testSlotCount}}
		f.main.sendUpdate(source.Update{Endpoints: []source.Endpoint{added}, IsPartial: true})
		f.expectServers("first second")
		f.main.sendUpdate(source.Update{})
		f.expectServers("second")
	})
}

func TestFirstSourceOfURLTakesPrecedence(t *testing.T) {
	runTest(t, func(f *fixture) {
		other := f.newSource("other")
		f.pools[0].Sources = append(f.pools[0].Sources, other)
		f.reloadPools()
		f.addServers(first)
		other.sendUpdate(source.Update{Endpoints: []source.Endpoint{{Server: config.Server{URL: first, Slots: 32}}}})
		f.expectServers("first")
		f.main.unlistServers(first)
		f.expectServers("first/32")
		testutil.ExpectEqual(f.t, "descriptions", 1, f.countDescriptions(first))
	})
}

func TestReplacedSourceKeepsItsServersUntilSuccessorIsRead(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first)
		f.main = f.newSource("successor")
		f.main.endpoints, f.pools[0].Sources = nil, []source.Source{f.main}
		f.reloadPools()
		f.expectServers("first")
		f.addServers(second)
		f.expectServers("second")
	})
}

func TestRemovedPoolStaysWhileItHasRequests(t *testing.T) {
	runTest(t, func(f *fixture) {
		f.addServers(first)
		f.setLoad(map[ServerKey]int{{testModel, first}: 1})
		f.pools[0].IsRemoved = true
		f.reloadPools()
		time.Sleep(2 * poolDeletionDelay)
		f.interruptNetwork(first)
		f.expectServers("first")
		f.setLoad(nil)
		time.Sleep(poolDeletionDelay + settleTime)
		f.reloadPools()
		testutil.ExpectEqual(f.t, "pool", nil, f.getPool())
	})
}

func TestSlotsOfFormerOwnerAreWithheld(t *testing.T) {
	const sidecar, otherSidecar = "sidecar://first:7100", "sidecar://first:7101"
	runTest(t, func(f *fixture) {
		f.addServers(first, otherSidecar)
		f.setLoad(map[ServerKey]int{{testModel, first}: testSlotCount})
		f.main.unlistServers(first)
		f.addServers(sidecar)
		f.expectServers(sidecar + "/0:pending " + otherSidecar)
		f.setLoad(map[ServerKey]int{{testModel, first}: 1})
		f.expectServers(sidecar + "/3 " + otherSidecar)
		f.setLoad(nil)
		f.replaceController()
		f.expectServers(sidecar + " " + otherSidecar)

		f.setLoad(map[ServerKey]int{{"removed pool", sidecar}: 3})
		f.reloadPools()
		f.expectServers(sidecar + "/1 " + otherSidecar)
	})
}
