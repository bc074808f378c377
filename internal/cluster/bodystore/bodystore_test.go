package bodystore

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestSmallBodyUsesLog(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		logged := c.a.commit("caller", generateBody(1, defaultMaxInlineBytes))
		testutil.ExpectEqual(t, "small body in the log", defaultMaxInlineBytes, len(logged.Body))
		testutil.ExpectEqual(t, "stored bytes", 0, c.a.GetDiskBytes())
	})
}

func TestLargePresentationLeavesLogFromVersion3(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		presentation := generateBody(1, 1<<20)
		commit := func() (logged *request.Spec) {
			spec := &request.Spec{Body: []byte("small"), Presentation: presentation}
			testutil.RequireNoError(t, c.a.Commit(c.Context(), spec, func(spec *request.Spec) error {
				logged = spec
				return nil
			}))
			return logged
		}
		logged := commit()
		testutil.ExpectEqual(t, "content in the log", "small", string(logged.Body)+string(logged.Presentation))
		testutil.ExpectEqual(t, "chunked bytes", 1<<20, logged.ChunkedByteCount)
		actual, err := c.b.LoadPresentation(c.Context(), logged)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "the loaded presentation is equal", true, bytes.Equal(presentation, actual))
	})
}

func TestBodyIsDurableOnMajorityBeforeProposal(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		body := generateBody(1, 5<<20)
		c.c.stop()
		spec, err := c.a.tryCommit("caller", body, func() {
			c.a.stop()
			c.b.stop()
		})
		testutil.ExpectEqual(t, "error without a confirmation after the commit", errClosed, err)
		testutil.ExpectInRange(t, "size of the log record", 1, len(body)/1000, spec.SizeVT())
		c.b.start()
		c.c.isLagging.Store(true) // It repairs nothing.
		c.c.start()
		c.c.expectBody(spec, body)
	})
}

func TestNothingIsProposedWithoutMajority(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.c.stop()
		c.b.isDiskFailing.Store(true)
		body := generateBody(1, 100_000)
		spec, err := c.a.tryCommit("caller", body, func() {})
		testutil.ExpectEqual(t, "ErrNotStored and no proposal", true, errors.Is(err, ErrNotStored) && spec == nil)

		time.AfterFunc(time.Second, func() { c.b.isDiskFailing.Store(false) })
		spec = c.a.commit("caller", body)
		c.a.stop()
		c.b.restartOn(nil)
		c.b.expectBody(spec, body)
	})
}

func TestConversationIsStoredOncePerCaller(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const turnCount, turnBytes = 16, 12_000
		history, replicas := generateBody(1, turnCount*turnBytes), []*testReplica{c.a, c.b, c.c}
		promptByteCount := 0
		for turn := 2; turn <= turnCount; turn++ {
			body := buildTurn(history[:turn*turnBytes], turn)
			spec := replicas[turn%3].commit("caller", body)
			time.Sleep(20 * time.Second)
			replicas[(turn+1)%3].expectBody(spec, body)
			c.finish(spec)
			promptByteCount += len(body)
		}
		storedByteCount := c.a.GetDiskBytes()
		testutil.ExpectInRange(t, "stored bytes", len(history), promptByteCount/3, int(storedByteCount))

		first, second := c.a.commit("caller", history), c.a.commit("other", history)
		for name := range splitDigests(first.BodyChunks) {
			testutil.ExpectEqual(t, "another caller shares a chunk", false, slices.Contains(slices.Collect(splitDigests(second.BodyChunks)), name))
		}
		_, err := c.a.Load(c.Context(), &request.Spec{Caller: "other", BodyChunks: first.BodyChunks})
		testutil.ExpectEqual(t, "another caller cannot load the chunks", true, errors.Is(err, ErrLost))
	})
}

func TestPeerGetsChunksThatOnlySenderHad(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		body := generateBody(1, 200_000)
		c.c.stop()
		c.finish(c.a.commit("caller", body))
		c.c.isLagging.Store(true) // It repairs nothing.
		c.c.start()
		c.b.stop()
		spec := c.a.commit("caller", body)
		c.a.stop()
		c.c.expectBody(spec, body)
	})
}

func TestConcurrentBodiesShareCalls(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		var submitters sync.WaitGroup
		shared := generateBody(0, 30_000)
		for seed := range byte(100) {
			submitters.Go(func() {
				body := slices.Concat(shared, generateBody(seed+1, 30_000))
				spec, err := []*testReplica{c.a, c.b}[seed%2].tryCommit("caller", body, func() {})
				testutil.ExpectEqual(t, "error", nil, err)
				c.c.expectBody(spec, body)
			})
		}
		submitters.Wait()
	})
}

func TestBodySurvivesLossOfEveryDiskInTurn(t *testing.T) {
	damageDisk := func(r *testReplica, _ *vfs.MemFS) *vfs.MemFS {
		r.stop()
		testutil.VisitFiles(r.cluster, r.files, "/", func(path, content string) {
			file, err := r.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(r.cluster, err)
			_, err = file.WriteAt([]byte("damage"), int64(len(content)/(2+int(r.name[0]-'a'))))
			testutil.RequireNoError(r.cluster, errors.Join(err, file.Sync(), file.Close()))
		})
		return r.files
	}
	for name, selectDisk := range map[string]func(r *testReplica, backup *vfs.MemFS) *vfs.MemFS{
		"empty":   func(*testReplica, *vfs.MemFS) *vfs.MemFS { return vfs.NewCrashableMem() },
		"old":     func(_ *testReplica, backup *vfs.MemFS) *vfs.MemFS { return backup.CrashClone(vfs.CrashCloneCfg{}) },
		"damaged": damageDisk,
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				body := generateBody(1, 3<<20)
				c.a.commit("caller", body[:100_000])
				backup := c.a.files.CrashClone(vfs.CrashCloneCfg{})
				c.c.stop()
				spec := c.a.commit("caller", body)
				c.c.start()
				for _, r := range []*testReplica{c.a, c.b, c.c} {
					r.restartOn(selectDisk(r, backup))
					r.waitUntilReady()
				}
				c.b.stop()
				c.c.stop()
				c.a.expectBody(spec, body)
			})
		})
	}
}

func TestRunningReplicaFetchesBodyThatItMissed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		body := generateBody(1, 100_000)
		c.c.isDiskFailing.Store(true)
		c.a.commit("caller", body)
		time.Sleep(2 * stragglerTimeout)
		testutil.ExpectEqual(t, "on the failing disk", false, c.c.isOnDisk(body))
		c.c.isDiskFailing.Store(false)
		time.Sleep(2 * repairInterval)
		testutil.ExpectEqual(t, "on the repaired disk", true, c.c.isOnDisk(body))
	})
}

func TestReplicaIsNotReadyWhileOnlyHolderIsDown(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.c.stop()
		body := generateBody(1, 100_000)
		spec := c.a.commit("caller", body)
		c.b.stop()
		c.a.restartOn(vfs.NewCrashableMem())
		c.c.start()
		ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second)
		defer cancel()
		testutil.ExpectErrorContains(t, c.a.WaitUntilReplicated(ctx), "0 of 3 replicas confirmed")
		testutil.ExpectEqual(t, "readiness", errRepairing, c.a.CheckReady())

		var loader sync.WaitGroup
		loader.Go(func() { c.a.expectBody(spec, body) })
		time.Sleep(time.Second)
		c.b.start()
		loader.Wait()
		testutil.RequireNoError(t, c.a.WaitUntilReplicated(c.Context()))
		testutil.ExpectEqual(t, "a second replica has the body", true, c.a.isOnDisk(body) || c.c.isOnDisk(body))
	})
}

func TestLossOfMajorityIsReported(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.c.stop()
		spec := c.a.commit("caller", generateBody(1, 100_000))
		c.b.stop()
		for _, r := range []*testReplica{c.a, c.b, c.c} {
			r.restartOn(vfs.NewCrashableMem())
		}
		c.a.waitUntilReady()
		_, err := c.a.Load(c.Context(), spec)
		testutil.ExpectEqual(t, "error", ErrLost, err)
	})
}

func TestUnusedChunksLeaveDiskAndUsedOnesStay(t *testing.T) {
	// A file is overwritten in part if most of it is in use, and otherwise replaced.
	for name, usedSize := range map[string]int{"overwritten": 500_000, "replaced": 20_000} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				used, finished, neverAccepted := generateBody(1, usedSize), generateBody(2, 100_000), generateBody(3, 100_000)
				usedSpec, finishedSpec := c.a.commit("caller", used), c.a.commit("caller", finished)
				errDeposed := errors.New("deposed")
				err := c.a.Commit(c.Context(), &request.Spec{Body: neverAccepted}, func(*request.Spec) error { return errDeposed })
				testutil.ExpectEqual(t, "error", errDeposed, err)
				time.Sleep(defaultRetention + 31*time.Second) // The first sweep finds it recently used, which is the worst case.
				c.finish(finishedSpec)
				testutil.ExpectEqual(t, "on disk at first", true, c.b.isOnDisk(finished) && c.b.isOnDisk(neverAccepted))
				time.Sleep(erasureBound)
				for _, r := range []*testReplica{c.a, c.b, c.c} {
					testutil.ExpectEqual(t, "unused bodies on "+r.name, false, r.isOnDisk(finished) || r.isOnDisk(neverAccepted))
				}
				c.a.stop()
				c.c.stop()
				c.b.restartOn(nil)
				c.b.expectBody(usedSpec, used)
				c.finish(usedSpec)
				time.Sleep(erasureBound)
				testutil.ExpectEqual(t, "remaining files", 0, len(testutil.ReadFiles(t, c.b.files, "/")))
			})
		})
	}
}

func TestLaggingReplicaErasesNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.c.stop()
		c.b.isLagging.Store(true)
		body := generateBody(1, 100_000)
		spec := c.a.commit("caller", body)
		c.a.stop()
		time.Sleep(2 * erasureBound)
		c.b.expectBody(spec, body)
	})
}

func TestBodyIsStoredAgainAfterSlowCommit(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		body := generateBody(1, 100_000)
		spec, err := c.a.tryCommit("caller", body, func() { time.Sleep(erasureBound) })
		testutil.RequireNoError(t, err)
		c.a.stop()
		c.b.expectBody(spec, body)
	})
}
