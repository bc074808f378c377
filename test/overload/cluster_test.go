//go:build faults && linux

// Package overload offers real replicas more work than their CPU or memory carries. See docs/testing.md.
package overload

import (
	"cmp"
	"flag"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

var (
	gatewayBinary = flag.String("gateway-binary", "", "run the replicas from this executable instead of this build")
	usesDisk      = flag.Bool("disk", false, "keep the data of the CPU tests on the disk instead of in /dev/shm")
)

// startCluster starts three replicas.
func startCluster(t *testing.T, options devcluster.Options) *devcluster.Cluster {
	options.GatewayBinary, options.Directory = *gatewayBinary, cmp.Or(options.Directory, t.TempDir())
	return devclustertest.StartCluster(t, options)
}

// createMemoryDirectory returns a temporary directory on tmpfs, or "" if that lacks the space. All replicas would share
// one disk, where the writes of any other process can stall a sync for longer than maxNormalWait.
func createMemoryDirectory(t *testing.T) string {
	const parent, minFreeBytes = "/dev/shm", 4 << 30
	var status unix.Statfs_t
	if *usesDisk || unix.Statfs(parent, &status) != nil || status.Bavail*uint64(status.Bsize) < minFreeBytes {
		return ""
	}
	directory, err := os.MkdirTemp(parent, "lengthwise-overload-")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, os.RemoveAll(directory)) })
	return directory
}
