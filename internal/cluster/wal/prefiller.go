package wal

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/base/timing"
)

const (
	spareFileName = "segment-spare"
	// The prefiller writes 8 MiB/s at most. A faster log extends its files, but then has large batches anyway.
	prefillBytes    = 256 << 10
	prefillInterval = time.Second / 32
)

// prefiller fills the next segment file with zeros in the background, because a sync that overwrites allocated
// blocks takes a third of the time of one that extends the file. Its methods belong to the log's writer.
type prefiller struct {
	fs   vfs.FS
	path string
	// result receives the size of the spare file, or 0 after an error. It is nil unless a file is being prepared.
	result chan int64
	ctx    context.Context
	cancel context.CancelFunc
}

func newPrefiller(fs vfs.FS, path string) *prefiller {
	p := &prefiller{fs: fs, path: path}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	return p
}

// prepareFile starts a spare file of size bytes, unless there is one.
func (p *prefiller) prepareFile(size int64) {
	if p.result == nil {
		result := make(chan int64, 1)
		p.result = result
		go func() {
			filledBytes, err := p.fillFile(size)
			if err != nil { // If the error persists, the log's own writes report it.
				timing.Sleep(p.ctx, MaxSegmentAge)
				filledBytes = 0
			}
			result <- filledBytes
		}()
	}
}

func (p *prefiller) isReady() bool { return len(p.result) > 0 }

// createFile moves the spare file to path if it is ready, and otherwise creates an empty file.
func (p *prefiller) createFile(path string) (file vfs.File, size int64, err error) {
	if p.isReady() {
		size, p.result = <-p.result, nil
		if size > 0 && p.fs.Rename(p.path, path) == nil {
			file, err = p.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			return file, size, err
		}
	}
	file, err = p.fs.Create(path, vfs.WriteCategoryUnspecified)
	return file, 0, err
}

// fillFile returns the file's size.
func (p *prefiller) fillFile(size int64) (filledBytes int64, err error) {
	created, err := p.fs.Create(p.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	file, zeros := newDirectFile(created), allocateBlocks(prefillBytes)
	for ; err == nil && filledBytes < size && timing.Sleep(p.ctx, prefillInterval); filledBytes += prefillBytes {
		err = file.writeBlocks(zeros, filledBytes)
		if err == nil && !file.isDirect { // Otherwise one large writeback would delay the log's syncs.
			err = file.SyncData()
		}
	}
	return filledBytes, errors.Join(err, file.SyncData(), file.Close())
}

func (p *prefiller) stop() {
	p.cancel()
	if p.result != nil {
		<-p.result
		p.result = nil
	}
}
