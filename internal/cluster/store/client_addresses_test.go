package store

import (
	"bytes"
	"fmt"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestClientAddressesSurviveRestartAndSnapshot(t *testing.T) {
	var log testLog
	replica, lagging := newTestReplica(t), newTestReplica(t)
	for _, record := range []*request.ClientAddress{
		{Replica: "gw1", Address: "a:1"}, {Replica: "gw2", Address: "b:1"}, {Replica: "gw1", Address: "a:2"},
	} {
		log.add(&request.Record{Operation: &request.Record_ClientAddress{ClientAddress: record}})
	}
	replica.applyAndCheckpoint(&log)
	replica.losePower()
	const expected = "map[gw1:a:2 gw2:b:1]"
	testutil.ExpectEqual(t, "addresses after a restart", expected, fmt.Sprint(replica.GetClientAddresses()))
	index, encoded := encodeSnapshot(t, replica)
	testutil.RequireNoError(t, lagging.Restore(index, bytes.NewReader(encoded)))
	testutil.ExpectEqual(t, "addresses after a snapshot", expected, fmt.Sprint(lagging.GetClientAddresses()))
}
