package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestLongBlockingPrefillEjectsNoServer(t *testing.T) {
	runOnSilentServers(t, 2, 3, func(c *cluster) {
		c.submitFastReplies("Hi")
		var requestIDs []string
		for index := range 10 {
			requestIDs = append(requestIDs, c.submitFields(fmt.Sprint("ordinary", index), fmt.Sprint(index), `"token_count":200`))
		}
		time.Sleep(time.Second)
		largeID := c.submitFields("large", strings.Repeat("four", 12000), `"token_count":5,"silence_ms":8000,"is_blocking":true`)
		time.Sleep(30 * time.Second)
		for _, requestID := range append(requestIDs, largeID) {
			c.expectCompletion(c.replicas[0], requestID)
		}
		cells, err := c.fetchCells()
		c.requireNoError(err)
		var violation error
		if ejectionCount := cells[0].EjectionCount; ejectionCount > 0 {
			violation = fmt.Errorf("ejections of healthy servers: expected 0, actual %d", ejectionCount)
		}
		testutil.ExpectKnownBug(c.t, `ejections of healthy servers`, violation)
	})
}
