package replication

import (
	"errors"
	"strings"
	"testing"
	"time"
)

func TestFoundingReportsLostHistory(t *testing.T) {
	runWithLastCopy(t, func(c *testCluster, holder *testReplica, _ testDisk) {
		c.loseLastCopy(holder, c.replicas[1:]...)
		cutPower(c.replicas[1]) // It restarts with the cluster's identity, which the others have adopted while running.
		startReplicas(c.replicas[1])
		for _, r := range c.replicas[1:3] {
			time.Sleep(time.Second)
			_, err := r.node.FoundCluster(c.createContext(3 * time.Second))
			if expected := "every member has lost its data"; !errors.Is(err, ErrFoundingPending) ||
				!strings.Contains(err.Error(), expected) {
				c.t.Errorf("FoundCluster on %s: expected ErrFoundingPending with %q, actual %v", r.name, expected, err)
			}
		}
	})
}
