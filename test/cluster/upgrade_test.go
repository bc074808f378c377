package cluster

import (
	"flag"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

var oldBinary = flag.String("old-binary", "", "lengthwise executable of release 0.4")

// serveOldPreambles answers on a peer address like a replica of release 0.4, until the result is closed.
func serveOldPreambles(t *testing.T, address string) io.Closer {
	listener, err := net.Listen("tcp", address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			preamble := []byte("LWPEER\x04\x00")
			_, _ = socket.Write(preamble)
			_, _ = io.ReadFull(socket, preamble)
			_ = socket.Close()
		}
	}()
	return listener
}

// expectWaitForUpgrade starts gateways, and stops them once each has logged peers.
func (f fixture) expectWaitForUpgrade(gateways []*devcluster.Gateway, peers string) {
	f.t.Helper()
	var names []string
	for _, gateway := range gateways {
		names = append(names, gateway.Name)
	}
	expected := createArchive(f.t, f.Directory, names)
	for _, gateway := range gateways {
		testutil.RequireNoError(f.t, gateway.Start())
	}
	for _, gateway := range gateways {
		testutil.WaitUntil(f.t, gateway.Name+" logs "+peers, func() bool {
			log := gateway.ReadLogTail()
			return strings.Contains(log, "restart all replicas together") && strings.Contains(log, peers)
		})
	}
	for _, gateway := range gateways {
		testutil.RequireNoError(f.t, gateway.Terminate(testTimeout))
	}
	isUnchanged := string(expected) == string(createArchive(f.t, f.Directory, names))
	testutil.ExpectEqual(f.t, "the data is unchanged", true, isUnchanged)
}

func TestNewReplicaAmongOldOnesLeavesItsDataUntouched(t *testing.T) {
	t.Parallel()
	for _, format := range []int{1, 4} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			var requests []storedRequest
			f := startFormatCluster(t, "")
			f.loadFixture(fmt.Sprintf("testdata/format-%d.tar.zst", format), &requests)
			f.expectWaitForUpgrade(f.Gateways[:1], `"unreachable_replicas":["gw2","gw3"]`)

			oldReplica := serveOldPreambles(t, f.Config.Replicas[2].Peer)
			f.expectWaitForUpgrade(f.Gateways[:2], `"replicas_of_earlier_release":["gw3"]`)

			for _, gateway := range f.Gateways[:2] {
				testutil.RequireNoError(t, gateway.Start())
			}
			time.Sleep(time.Second)
			testutil.RequireNoError(t, oldReplica.Close())
			f.restartGateways()
			f.verifyStoredRequests(requests)
		})
	}
}

// writeWithOldBinary runs write on replicas of -old-binary, and then verify on this build.
func writeWithOldBinary(t *testing.T, write func(f fixture, archivePath string), verify func(*testing.T, string)) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	t.Parallel()
	archivePath := filepath.Join(t.TempDir(), "data.tar.zst")
	// The outer subtest returns only after the parallel one has ended.
	if t.Run("old", func(t *testing.T) {
		t.Run("write", func(t *testing.T) { write(startFormatCluster(t, *oldBinary), archivePath) })
	}) {
		t.Run("verify", func(t *testing.T) { verify(t, archivePath) })
	}
}

// On data of an earlier format, release 0.4 stays at that cluster version, and writes that version's records.
func TestDataOfPreviousReleaseIsReadableAtEveryClusterVersion(t *testing.T) {
	for format := 1; format <= 4; format++ {
		t.Run(fmt.Sprint("from format ", format), func(t *testing.T) {
			writeWithOldBinary(t, func(f fixture, archivePath string) {
				var requests []storedRequest
				f.loadFixture(fmt.Sprintf("testdata/format-%d.tar.zst", format), &requests)
				f.restartGateways()
				f.writeFormatFixture(archivePath, "previous-", requests)
			}, verifyFormatFixture)
		})
	}
}

func TestStreamsOfPreviousReleaseReplayIdentically(t *testing.T) {
	writeWithOldBinary(t, fixture.writeReplayFixture, verifyReplayFixture)
}
