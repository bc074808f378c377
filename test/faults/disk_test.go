//go:build faults && linux

package faults

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"lengthwise/internal/tools/devcluster"
)

const (
	minFreeDiskBytes   = 256 << 20
	resizableDiskBytes = 64 << 30
)

func injectSyncFault(template syncFault) gatewayAction {
	return func(h *harness, targets gatewaySet) repairFunc {
		fault, interceptor := template, &h.disks[slices.Index(h.Gateways, targets[0])]
		fault.repaired = make(chan struct{})
		interceptor.fault.Store(&fault)
		return func() {
			interceptor.fault.Store(nil)
			close(fault.repaired)
			if fault.errno != 0 {
				h.waitUntil("the replica has exited after a failed sync", func() bool { return !targets[0].IsRunning() })
				startProcesses(h, targets)
			}
		}
	}
}

// mountResizableDisk puts the last replica's data on a tmpfs. The other replicas use the real disk.
func (h *harness) mountResizableDisk(directory string) {
	path := filepath.Join(directory, fmt.Sprint("gw", countGateways()))
	h.requireNoError(os.Mkdir(path, 0o700))
	h.requireNoError(mountTmpfs(path, 0, resizableDiskBytes))
	h.t.Cleanup(func() { h.requireNoError(unix.Unmount(path, 0)) })
}

func mountTmpfs(path string, flags uintptr, byteCount uint64) error {
	return unix.Mount("tmpfs", path, "tmpfs", flags, fmt.Sprint("size=", byteCount))
}

func (h *harness) selectResizableDiskOwner() gatewaySet { return h.Gateways[len(h.Gateways)-1:] }

// shrinkDisk leaves half of limits.min_free_disk.
func (h *harness) shrinkDisk(targets gatewaySet) repairFunc {
	path := filepath.Dir(targets[0].DataDirectory)
	var usage unix.Statfs_t
	h.requireNoError(unix.Statfs(path, &usage))
	h.requireNoError(mountTmpfs(path, unix.MS_REMOUNT, (usage.Blocks-usage.Bfree)*uint64(usage.Bsize)+minFreeDiskBytes/2))
	return func() { h.requireNoError(mountTmpfs(path, unix.MS_REMOUNT, resizableDiskBytes)) }
}

// fillDisk leaves no space. The replica may exit, and is then restarted by the repair.
func (h *harness) fillDisk(targets gatewaySet) repairFunc {
	restoreSize := h.shrinkDisk(targets)
	fillerPath := filepath.Join(filepath.Dir(targets[0].DataDirectory), "filler")
	filler, err := os.Create(fillerPath)
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if !errors.Is(err, unix.ENOSPC) {
		h.t.Fatalf("fill %s: expected ENOSPC, actual %v", fillerPath, err)
	}
	return func() {
		h.requireNoError(errors.Join(filler.Close(), os.Remove(fillerPath)))
		restoreSize()
		startProcesses(h, targets)
	}
}

// damageData kills the targets and changes their data directories. The repair restarts them with the same command line.
func damageData(damage func(*harness, *devcluster.Gateway)) gatewayAction {
	return func(h *harness, targets gatewaySet) repairFunc {
		repair := h.killGateways(targets)
		for _, gateway := range targets {
			damage(h, gateway)
		}
		return repair
	}
}

func (h *harness) wipeData(gateway *devcluster.Gateway) { h.requireNoError(gateway.WipeData()) }

// tearLogs truncates each write-ahead log at a random offset and overwrites its last bytes.
func (h *harness) tearLogs(gateway *devcluster.Gateway) {
	paths := slices.DeleteFunc(h.listDataFiles(gateway), func(path string) bool { return filepath.Ext(path) != ".log" })
	h.editFiles(paths, func(content []byte) []byte {
		return append(content[:len(content)-h.random.IntN(len(content)/2+1)], "torn write"...)
	})
}

// corruptFiles flips bits in one to three files of any type.
func (h *harness) corruptFiles(gateway *devcluster.Gateway) {
	h.editFiles(selectRandom(h.random, h.listDataFiles(gateway), 1+h.random.IntN(3)), func(content []byte) []byte {
		for range 8 {
			content[h.random.IntN(len(content))] ^= 1 << h.random.IntN(8)
		}
		return content
	})
}

// listDataFiles returns the non-empty files that the replica uses.
func (h *harness) listDataFiles(gateway *devcluster.Gateway) (paths []string) {
	h.requireNoError(filepath.Walk(filepath.Join(gateway.DataDirectory, "replica"), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func (h *harness) editFiles(paths []string, edit func([]byte) []byte) {
	if len(paths) == 0 {
		h.t.Fatal("the data directory has no file to damage")
	}
	for _, path := range paths {
		h.logEvent("damage %s", path)
		content, err := os.ReadFile(path)
		h.requireNoError(err)
		h.requireNoError(os.WriteFile(path, edit(content), 0o600))
	}
}

func (h *harness) selectOldDataOwner() gatewaySet { return h.Gateways[:1] }

// saveOldData takes the first copy for restoreOldData.
func (h *harness) saveOldData() {
	damageData(func(h *harness, gateway *devcluster.Gateway) {
		h.requireNoError(os.CopyFS(gateway.DataDirectory+".old", os.DirFS(gateway.DataDirectory)))
	})(h, h.selectOldDataOwner())()
	h.waitUntilRecovered()
}

// restoreOldData exchanges the directories, so the current data is the next injection's old copy.
func (h *harness) restoreOldData(gateway *devcluster.Gateway) {
	h.requireNoError(unix.Renameat2(unix.AT_FDCWD, gateway.DataDirectory, unix.AT_FDCWD, gateway.DataDirectory+".old", unix.RENAME_EXCHANGE))
}
