package proxy

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/testing/testutil"
)

func (f *fixture) setClusterIDs(clusterIDs ...string) {
	for index, replica := range f.replicas {
		replica.clusterID.Store(&clusterIDs[index])
	}
}

func (f *fixture) getLastClusterID() string {
	calls := f.listCalls(chatPath)
	return calls[len(calls)-1].header.Get(directory.ClusterHeader)
}

func TestProxyUsesOnlyTheClusterOfItsFirstURL(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setClusterIDs("east", "west", "west")
		f.startProxy()
		testutil.ExpectEqual(t, "calls by replica", "map[gw0:20]", fmt.Sprint(f.countNewCalls(20)))
		testutil.ExpectEqual(t, "cluster that a call names", "east", f.getLastClusterID())

		f.silenceHost("gw0")
		testutil.ExpectEqual(t, "status during an outage", http.StatusServiceUnavailable, f.fetchChat().status)
		f.network.SetSilent("gw0", false)
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(t, "calls after the outage", "map[gw0:20]", fmt.Sprint(f.countNewCalls(20)))
		for _, received := range f.listCalls("") {
			testutil.ExpectEqual(t, "replica of a call", "gw0", received.replicaName)
		}
	})
}

func TestProxyKeepsItsClusterWhenAnEarlierURLReturns(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setClusterIDs("east", "west", "west")
		f.silenceHost("gw0")
		f.startProxy()
		f.countNewCalls(1)
		f.network.SetSilent("gw0", false)
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(t, "calls of the other cluster", 0, f.countNewCalls(20)["gw0"])
	})
}

func TestProxyFollowsReplacementOfItsWholeCluster(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setClusterIDs("first", "first", "first")
		f.startProxy()
		f.countNewCalls(1)
		f.setClusterIDs("second", "second", "second")
		time.Sleep(2 * readinessInterval)
		testutil.ExpectEqual(t, "status", http.StatusOK, f.fetchChat().status)
		testutil.ExpectEqual(t, "cluster that a call names", "second", f.getLastClusterID())
	})
}
