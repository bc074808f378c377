package simulation

import (
	"strings"
	"sync"
	"testing"
	"time"
)

// Every replica has the body on an intact disk, and needs indexDuration to read its body files after a restart.
func TestLiveRequestSurvivesSlowIndexingOfBodies(t *testing.T) {
	for _, indexDuration := range []time.Duration{30 * time.Second, 70 * time.Second} {
		t.Run(indexDuration.String(), func(t *testing.T) {
			runScript(t, func(c *cluster, _, _ *replica) {
				id := c.submitAndDisconnect(buildLargePrompt(), 300, "key")
				time.Sleep(2 * time.Second)
				for _, r := range c.replicas {
					r.killProcess(newRandom(1))
				}
				for _, r := range c.replicas {
					r.startProcess()
					var delayOnce sync.Once
					r.process.disk.beforeSync.Store(new(func(filePath string) {
						if strings.HasPrefix(filePath, bodyDirectory+"/") { // packfile.Directory.Scan syncs each file that it reads.
							delayOnce.Do(func() { time.Sleep(indexDuration) })
						}
					}))
				}
				time.Sleep(indexDuration + time.Minute)
				c.requireNoError(waitUntilSuccess(c.checkReady))
				c.expectState(id, `["completed",2]`)
			})
		})
	}
}
