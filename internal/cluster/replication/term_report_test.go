package replication

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func (c *testCluster) reportTerms(replicas ...*testReplica) (reports []TermReport) {
	for _, r := range replicas {
		report, err := r.node.ReportTerms(c.t.Context())
		testutil.RequireNoError(c.t, err)
		reports = append(reports, DecodeTermReport(report.AppendTo(nil)))
	}
	return reports
}

func TestTermReportsConfirmNoDeposedLeader(t *testing.T) {
	runSaturatedCluster(t, 0, func(c *testCluster, leader *testReplica, followers []*testReplica) {
		own, oldDisk := c.reportTerms(leader)[0], followers[0].disk.cloneSynced()
		expectConfirmation := func(name string, expected bool, others ...*testReplica) {
			testutil.ExpectEqual(t, name, expected, own.IsConfirmedBy(0, append(c.reportTerms(others...), own)))
		}
		expectConfirmation("confirmation by the leader alone", false)
		expectConfirmation("confirmation by one follower", true, followers[0])

		c.network.Partition(getNames(leader), getNames(followers...))
		c.requireProgress(followers...)
		expectConfirmation("confirmation after an election", false, followers...)

		cutPower(followers...)
		followers[0].disk = oldDisk
		startReplicas(followers[0])
		time.Sleep(time.Second)
		expectConfirmation("confirmation by a voter with an old disk", false, followers[0])
	})
}

func TestTermReportsOfOtherVotersConfirmNothing(t *testing.T) {
	own := TermReport{{term: 3, quorumSize: 2, voterDigest: 7}}
	for name, other := range map[string]TermReport{
		"other voters": {{term: 3, quorumSize: 2, voterDigest: 8}}, "invalid data": DecodeTermReport([]byte{3, 2}),
	} {
		testutil.ExpectEqual(t, "confirmation with "+name, false, own.IsConfirmedBy(0, []TermReport{own, other}))
	}
}
