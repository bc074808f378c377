package bodystore

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// erasureBound is the documented time from a chunk's last use until it has left the disk.
const erasureBound = 3 * defaultRetention

var voterNames = []string{"a", "b", "c"}

// testCluster stands in for the log and the state machine of three replicas.
type testCluster struct {
	*testing.T
	secret   string
	network  *memnet.Network
	a, b, c  *testReplica
	mutex    sync.Mutex
	accepted [][]byte
	leaving  string
}

type testReplica struct {
	*Store
	cluster *testCluster
	name    string
	files   *vfs.MemFS
	stop    func()
	// isLagging hides every request, and fails read barriers.
	isLagging, isDiskFailing atomic.Bool
	// beforeOpen, if set, runs before a file is opened for reading, and can fail that.
	beforeOpen func(path string) error
}

func runCluster(t *testing.T, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{T: t, network: memnet.New(memnet.Options{Latency: time.Millisecond})}
		for index, replica := range []**testReplica{&c.a, &c.b, &c.c} {
			*replica = &testReplica{
				cluster: c, name: voterNames[index], files: vfs.NewCrashableMem(),
			}
			(*replica).start()
			defer func() { (*replica).stop() }()
		}
		time.Sleep(time.Second)
		test(c)
	})
}

func (r *testReplica) start() {
	c, logger := r.cluster, slog.New(slog.DiscardHandler)
	listener, err := c.network.Listen(r.name + ":1")
	testutil.RequireNoError(c, err)
	peers, err := transport.New(transport.Options{
		Name: r.name, Peers: map[string]string{"a": "a:1", "b": "b:1", "c": "c:1"}, Listener: listener, Dial: c.network.NewDialer(r.name),
		Secret: c.secret,
	})
	testutil.RequireNoError(c, err)
	disk := errorfs.Wrap(r.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if r.isDiskFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		if operation.Kind == errorfs.OpOpen && r.beforeOpen != nil {
			return r.beforeOpen(operation.Path)
		}
		return nil
	}))
	r.Store, err = Open(Options{Directory: "/bodies", Transport: peers, Cluster: r, Shards: []Shard{r}, FS: disk, Logger: logger})
	testutil.RequireNoError(c, err)
	peers.Start()
	r.stop = sync.OnceFunc(func() {
		r.files = r.files.CrashClone(vfs.CrashCloneCfg{}) // A power loss.
		r.Close()
		peers.Close()
	})
}

func (r *testReplica) restartOn(files *vfs.MemFS) {
	r.stop()
	if files != nil {
		r.files = files
	}
	r.start()
}

func (r *testReplica) waitUntilReady() {
	testutil.WaitUntil(r.cluster, r.name+" is ready", func() bool { return r.CheckReady() == nil })
}

func (r *testReplica) GetVoters() []string { return slices.Clone(voterNames) }
func (r *testReplica) IsCurrent(int) bool  { return true }

func (r *testReplica) GetRemainingVoters() []string {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	return slices.DeleteFunc(r.GetVoters(), func(voter string) bool { return voter == r.cluster.leaving })
}

func (r *testReplica) ReadBarrier(context.Context, int) error {
	if r.isLagging.Load() {
		return request.ErrUnavailable
	}
	return nil
}

func (r *testReplica) ListRecentBodies() [][]byte {
	r.cluster.mutex.Lock()
	defer r.cluster.mutex.Unlock()
	if r.isLagging.Load() {
		return nil
	}
	return slices.Clone(r.cluster.accepted)
}

func (r *testReplica) VisitBodies(visit func([]byte)) error {
	for _, chunks := range r.ListRecentBodies() {
		visit(chunks)
	}
	return nil
}

// tryCommit calls beforeApply between the proposal and its commit.
func (r *testReplica) tryCommit(caller string, body []byte, beforeApply func()) (logged *request.Spec, err error) {
	c := r.cluster
	err = r.Commit(c.Context(), &request.Spec{Caller: caller, Body: body}, func(spec *request.Spec) error {
		beforeApply()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		logged, c.accepted = spec, append(c.accepted, spec.BodyChunks)
		for _, applying := range []*testReplica{c.a, c.b, c.c} {
			if spec.IsBodyDelta && !applying.isLagging.Load() {
				applying.RecordAcceptance(0, spec)
			}
		}
		return nil
	})
	return logged, err
}

func (r *testReplica) commit(caller string, body []byte) *request.Spec {
	r.cluster.Helper()
	logged, err := r.tryCommit(caller, body, func() {})
	testutil.RequireNoError(r.cluster, err)
	return logged
}

func (c *testCluster) finish(spec *request.Spec) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.accepted = slices.DeleteFunc(c.accepted, func(chunks []byte) bool { return bytes.Equal(chunks, spec.BodyChunks) })
}

func (r *testReplica) expectBody(spec *request.Spec, expected []byte) {
	r.cluster.Helper()
	ctx, cancel := context.WithTimeout(r.cluster.Context(), time.Minute)
	defer cancel()
	if actual, err := r.Load(ctx, spec); err != nil || !bytes.Equal(actual, expected) {
		r.cluster.Errorf("body on %s: expected the %d bytes that were stored, actual %d bytes and error %v", r.name, len(expected), len(actual), err)
	}
}

// isOnDisk searches the files as they would be after a power loss. Random bytes are stored uncompressed.
func (r *testReplica) isOnDisk(randomBody []byte) (isFound bool) {
	testutil.VisitFiles(r.cluster, r.files.CrashClone(vfs.CrashCloneCfg{}), "/", func(_, content string) {
		for sample := range slices.Chunk(randomBody, 1000) {
			isFound = isFound || bytes.Contains([]byte(content), sample[:min(len(sample), 32)])
		}
	})
	return isFound
}

func generateBody(seed byte, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return body
}

// buildTurn returns a request whose parameters, of varying length, precede and follow the history.
func buildTurn(history []byte, turn int) []byte {
	return fmt.Appendf(nil, `{"max_tokens":%d,"messages":[%s],"seed":%d}`, turn*turn*37, history, turn)
}
