package simulation

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// reopenInterval is the interval at which a replica logs that it keeps damaged data.
const reopenInterval = 10 * time.Second

// damageWait summarizes the log lines in which one process reports that it keeps damaged data.
type damageWait struct {
	process            *process
	lineCount          int
	lastTime           time.Time
	recoveringReplicas []string
}

// recordDamageWait is a slog.HandlerOptions.ReplaceAttr.
func (p *process) recordDamageWait(groups []string, attribute slog.Attr) slog.Attr {
	if names, isList := attribute.Value.Any().([]string); isList && attribute.Key == "recovering_replicas" {
		wait := &damageWait{process: p, lineCount: 1, lastTime: time.Now(), recoveringReplicas: names}
		if previous := p.replica.damageWait.Load(); previous != nil && previous.process == p {
			wait.lineCount += previous.lineCount
		}
		p.replica.damageWait.Store(wait)
	}
	return formatLogTime(groups, attribute)
}

// getPersistentDamageWait returns nil unless the running process has logged the wait twice, and still logs it.
func (r *replica) getPersistentDamageWait() *damageWait {
	wait := r.damageWait.Load()
	if wait == nil || wait.lineCount < 2 || time.Since(wait.lastTime) > reopenInterval || wait.process.wasKilled() {
		return nil
	}
	return wait
}

// startDamageOperator follows docs/damaged-data.md until the returned function is called. It is for rounds whose faults
// exceed a minority, because the replicas must handle all other damage by themselves.
func (c *cluster) startDamageOperator() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var operator sync.WaitGroup
	operator.Go(func() {
		for timing.Sleep(ctx, reopenInterval) {
			c.endDamageWaits()
		}
	})
	return func() {
		cancel()
		operator.Wait()
	}
}

// endDamageWaits releases the recovering replicas, or restores the damaged ones if the others are no majority.
func (c *cluster) endDamageWaits() {
	var damaged []*replica
	var recoveringNames []string
	for _, r := range c.replicas {
		if wait := r.getPersistentDamageWait(); wait != nil {
			damaged, recoveringNames = append(damaged, r), wait.recoveringReplicas
		}
	}
	if len(damaged) > (len(c.replicas)-1)/2 {
		for _, r := range damaged {
			c.logger.Info("RESTORING DAMAGED RESULTS", "target", r.Name)
			restart := r.killProcess(newRandom(c.Seed))
			r.restoreResults()
			restart()
		}
		return
	}
	isRecovering := func(r *replica) bool { return slices.Contains(recoveringNames, r.Name) }
	if index := slices.IndexFunc(c.replicas, isRecovering); index >= 0 {
		call := httpCall{method: http.MethodPost, address: c.replicas[index].Admin, path: "/admin/v1/release", body: "{}"}
		reply, err := c.sendCall(call, callTimeout)
		c.logger.Info("RELEASED", "reply", string(reply.body), "error", err) // The round requires the recovery.
	}
}

// restoreResults reverts every damageResult on the disk of a stopped replica.
func (r *replica) restoreResults() {
	c := r.cluster
	testutil.VisitFiles(c.t, r.files.CrashClone(vfs.CrashCloneCfg{}), packDirectory, func(filePath, content string) {
		for _, encodedID := range r.damagedIDs {
			id, _ := request.ParseID(encodedID)
			if offset := strings.LastIndex(content, string(append([]byte{^id[0]}, id[1:]...))); offset >= 0 {
				c.checkNoError(writeSyncedByte(r.files, filePath, offset, id[0]))
			}
		}
	})
}

// requireDamageWait requires that r keeps its damaged data, and logs that it waits for the recovery of its peers.
func (r *replica) requireDamageWait() {
	c := r.cluster
	time.Sleep(2*reopenInterval + 5*time.Second)
	testutil.ExpectEqual(c.t, r.Name+" discarded its data", false, r.hasDiscardedData())
	wait := r.getPersistentDamageWait()
	if wait == nil || len(wait.recoveringReplicas) != len(c.replicas)-1 {
		c.t.Fatalf("%s logged wait=%+v, expected all peers as recovering", r.Name, wait)
	}
}
