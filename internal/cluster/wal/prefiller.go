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
	// Larger writes make Linux use large page cache folios, in which small writes cost more.
	prefillWriteBytes = 64 << 10
)

type writableFile struct {
	vfs.File
	prefilledBytes int64
}

func (file writableFile) closeIfOpen() error {
	if file.File == nil {
		return nil
	}
	return file.Close()
}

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
		go func() { result <- p.fillFile(size) }()
	}
}

func (p *prefiller) isReady() bool { return len(p.result) > 0 }

// createFile moves the spare file to path if it is ready, and otherwise creates an empty file.
func (p *prefiller) createFile(path string) (writableFile, error) {
	if p.isReady() {
		size := <-p.result
		p.result = nil
		if size > 0 && p.fs.Rename(p.path, path) == nil {
			file, err := p.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			return writableFile{file, size}, err
		}
	}
	file, err := p.fs.Create(path, vfs.WriteCategoryUnspecified)
	return writableFile{File: file}, err
}

// fillFile returns the file's size, or 0 after an error. If the error persists, the log's own writes report it.
func (p *prefiller) fillFile(size int64) (filledBytes int64) {
	file, err := p.fs.Create(p.path, vfs.WriteCategoryUnspecified)
	zeros := make([]byte, prefillWriteBytes)
	for ; err == nil && filledBytes < size && timing.Sleep(p.ctx, prefillInterval); filledBytes += prefillBytes {
		for offset := int64(0); offset < prefillBytes && err == nil; offset += prefillWriteBytes {
			_, err = file.WriteAt(zeros, filledBytes+offset)
		}
		err = errors.Join(err, file.SyncData())
	}
	if errors.Join(err, writableFile{File: file}.closeIfOpen()) != nil {
		timing.Sleep(p.ctx, MaxSegmentAge)
		return 0
	}
	return filledBytes
}

func (p *prefiller) stop() {
	p.cancel()
	if p.result != nil {
		<-p.result
		p.result = nil
	}
}
