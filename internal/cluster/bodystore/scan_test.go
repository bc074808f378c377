package bodystore

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const firstFilePath = "/bodies/000001.pack"

func (r *testReplica) overwriteFirstFile(offset int64) {
	file, err := r.files.OpenReadWrite(firstFilePath, vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(r.cluster, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	testutil.RequireNoError(r.cluster, errors.Join(err, file.Sync(), file.Close()))
}

func TestUnindexedBodyIsUnavailableAndNewestComesFirst(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		oldBody, newBody := generateBody(1, 100_000), generateBody(2, 100_000)
		oldSpec := c.a.commit("caller", oldBody)
		time.Sleep(defaultRetention / 2) // The file is rotated.
		newSpec := c.a.commit("caller", newBody)
		time.Sleep(time.Second)
		var isFailing atomic.Bool
		isFailing.Store(true)
		for _, replica := range []*testReplica{c.a, c.b, c.c} {
			replica.stop()
			replica.beforeOpen = func(path string) error {
				if strings.HasSuffix(path, firstFilePath) && isFailing.Load() {
					time.Sleep(2 * time.Minute)
					return errorfs.ErrInjected
				}
				return nil
			}
			replica.start()
		}
		c.a.expectBody(newSpec, newBody)
		ctx, cancel := context.WithTimeout(c.Context(), 5*time.Minute)
		defer cancel()
		if _, err := c.a.Load(ctx, oldSpec); !errors.Is(err, request.ErrUnavailable) || errors.Is(err, ErrLost) {
			t.Errorf("body in a file that cannot be read yet: expected ErrUnavailable, actual %v", err)
		}
		isFailing.Store(false)
		time.Sleep(3 * time.Minute)
		c.a.expectBody(oldSpec, oldBody)
	})
}

func TestDamagedHeaderLosesOnlyItsChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.a.commit("caller", generateBody(1, 100_000))
		body := generateBody(2, 100_000)
		spec := c.a.commit("caller", body)
		time.Sleep(time.Second)
		for _, replica := range []*testReplica{c.a, c.b, c.c} {
			replica.stop()
			replica.overwriteFirstFile(2)
		}
		for _, replica := range []*testReplica{c.a, c.b, c.c} {
			replica.start()
		}
		c.a.expectBody(spec, body)
	})
}

func TestScrubRepairsChunkThatNobodyReads(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		body := generateBody(1, 100_000)
		spec := c.a.commit("caller", body)
		time.Sleep(time.Second)
		c.a.overwriteFirstFile(50_000)
		time.Sleep(packfile.ScrubInterval + time.Minute)
		c.b.stop()
		c.c.stop()
		c.a.expectBody(spec, body)
		chunkCount, _ := c.a.GetDamageCounts()
		testutil.ExpectEqual(t, "damaged chunks", 1, chunkCount)
	})
}
