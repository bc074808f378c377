package store

import (
	"bytes"
	"fmt"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (log *testLog) addCatalogChange(version uint64, rows map[string]string) {
	change := &request.CatalogChange{Version: version, Rows: map[string][]byte{}}
	for key, value := range rows {
		change.Rows[key] = []byte(value)
	}
	log.add(&request.Record{Operation: &request.Record_CatalogChange{CatalogChange: change}})
}

// watchCatalog returns a function that formats the catalog which the watcher has built from its calls.
func (replica *testReplica) watchCatalog() func() string {
	lastVersion, table := uint64(0), map[string]string{}
	watcher := func(version uint64, rows map[string][]byte, isWhole bool) error {
		if lastVersion = version; isWhole {
			clear(table)
		}
		for key, value := range rows {
			if table[key] = string(value); len(value) == 0 {
				delete(table, key)
			}
		}
		return nil
	}
	testutil.RequireNoError(replica.t, replica.WatchCatalog(watcher))
	return func() string { return fmt.Sprint(lastVersion, table) }
}

func TestCatalogSurvivesRestartAndSnapshot(t *testing.T) {
	var log testLog
	replica, lagging := newTestReplica(t), newTestReplica(t)
	formatCatalog, formatLaggingCatalog := replica.watchCatalog(), lagging.watchCatalog()
	log.addCatalogChange(1, map[string]string{"a": "1", "b": "1", "c": "1"})
	replica.applyAndCheckpoint(&log)
	lagging.catchUp(&log)
	log.addCatalogChange(2, map[string]string{"a": "2", "b": ""})
	log.addCatalogChange(2, map[string]string{"a": "conflict"})
	log.addCatalogChange(4, map[string]string{"a": "gap"})
	replica.applyAndCheckpoint(&log)
	const expected = "2 map[a:2 c:1]"
	testutil.ExpectEqual(t, "applied catalog", expected, formatCatalog())

	replica.losePower()
	testutil.ExpectEqual(t, "catalog after a restart", expected, replica.watchCatalog()())

	index, encoded := encodeSnapshot(t, replica)
	testutil.RequireNoError(t, lagging.Restore(index, bytes.NewReader(encoded)))
	testutil.ExpectEqual(t, "catalog after a snapshot", expected, formatLaggingCatalog())
	log.addCatalogChange(3, map[string]string{"c": ""})
	lagging.applyAndCheckpoint(&log)
	lagging.losePower()
	testutil.ExpectEqual(t, "changed catalog after a snapshot and a restart", "3 map[a:2]", lagging.watchCatalog()())
}
