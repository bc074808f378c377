package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func TestPersistentFlushFailureStopsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		options := buildTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if !isFailing.Load() || operation.Kind != errorfs.OpCreate || !strings.HasSuffix(operation.Path, ".sst") {
				return nil
			}
			time.Sleep(time.Second)
			return errorfs.ErrInjected
		})))
		options.CheckpointInterval = time.Second
		opened, err := Open(options)
		testutil.RequireNoError(t, err)
		defer opened.Close()
		isFailing.Store(true)
		defer isFailing.Store(false)
		shard := opened.GetShards()[0]
		testutil.RequireNoError(t, shard.Apply(1, 1, nil))
		time.Sleep(flushTimeout + time.Minute)
		if opened.Err() == nil || shard.GetDurableIndex() != 0 {
			t.Errorf("expected a failure at durable index 0, actual %v at %d", opened.Err(), shard.GetDurableIndex())
		}
	})
}
