package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// With three shards, most of the requests have another leader than the one stream that progresses.
func TestProgressOnAnotherReplicaProtectsSilentRequests(t *testing.T) {
	runOnSilentServers(t, 1, 3, func(c *cluster) {
		c.submitFastReplies("Hi")
		c.submitFields("neighbor", "Hi", `"token_count":600`)
		var ids []string
		for index := range 8 {
			ids = append(ids, c.submitFields(fmt.Sprint("silent", index), "Hi", `"token_count":5,"silence_index":3,"silence_ms":15000`))
		}
		time.Sleep(16 * time.Second)
		for _, id := range ids {
			c.expectState(id, `["completed",1]`)
		}
	})
}

func TestPrefillThatSuspendsOtherReplicasStreamsRunsOnce(t *testing.T) {
	const neighborCount = 3 // Per server.
	for index := range 4 {  // The keys select different leaders.
		runOnSilentServers(t, 2, 3, func(c *cluster) {
			prompt := strings.Repeat("four", 12000)
			c.submitFastReplies(prompt)
			for neighbor := range 2 * neighborCount {
				c.submitFields(fmt.Sprint("neighbor", neighbor), fmt.Sprint(neighbor), `"token_count":500`)
			}
			time.Sleep(time.Second)
			id := c.submitFields(fmt.Sprint("miss", index), prompt, `"token_count":5,"silence_ms":9000,"is_blocking":true`)
			time.Sleep(10 * time.Second)
			c.expectState(id, `["completed",1]`)
		})
	}
}
