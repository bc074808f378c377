// Package devclustertest ties a devcluster.Cluster to the lifetime of a test.
package devclustertest

import (
	"testing"

	"lengthwise/internal/tools/devcluster"
)

// StartCluster returns a ready cluster that is closed when the test ends.
// If the test fails, the end of each gateway's output is logged.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	cluster, err := devcluster.Start(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			for _, gateway := range cluster.Gateways {
				t.Logf("output of %s ends with:\n%s", gateway.Name, gateway.ReadLogTail())
			}
		}
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
	})
	return cluster
}
