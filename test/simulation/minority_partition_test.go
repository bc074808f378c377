package simulation

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"
)

// Two of five replicas are cut off. One of them follows the other in some shards, and so keeps getting heartbeats.
func TestMinorityReleasesItsClientsInTime(t *testing.T) {
	const limit = 2 * time.Second // Of the 3 s for a silent failure, this leaves one for the client to resume.
	configure := func(c *cluster) {
		c.ReplicaCount, c.ShardCount, c.SlotCount = 5, 5, 16
		c.replicas = append(c.replicas, newReplica(c, "gw3"), newReplica(c, "gw4"))
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 2, configure, func(c *cluster) {
		var ids []string
		for index := range 20 { // The keys cover all shards.
			ids = append(ids, c.submitReply(fmt.Sprint(index), "", 1000))
		}
		var deadline time.Time
		readStream := func(id string) {
			request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+c.replicas[0].Listen+requestsPath+id+"/stream", nil)
			c.checkNoError(err)
			request.Header.Set("Authorization", "Bearer "+apiKey)
			if response, err := c.client.Do(request); err == nil {
				_, _ = io.Copy(io.Discard, response.Body) // The replica aborts the stream.
				_ = response.Body.Close()
			}
			if late := time.Since(deadline); late > 0 {
				t.Errorf("read of %s: expected its end within %s of the partition, actual %s", id, limit, limit+late)
			}
		}
		deadline = time.Now().Add(time.Second + limit)
		var readers sync.WaitGroup
		for _, id := range ids {
			readers.Go(func() { readStream(id) })
		}
		time.Sleep(time.Second)
		var minority, majority []string
		for index, r := range c.replicas {
			if index < 2 {
				minority = append(minority, r.Name)
			} else {
				majority = append(majority, r.Name)
			}
		}
		defer c.partitions.addPartition(partition{sources: minority, destinations: majority})()
		time.Sleep(time.Second)
		for _, id := range ids { // These wait for a read barrier that cannot complete.
			readers.Go(func() { readStream(id) })
		}
		readers.Wait()
	})
}
