package wal

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// blockSize is the alignment of offsets, sizes and addresses that direct I/O needs on common disks.
const blockSize = 4096

// allocateBlocks returns size zero bytes at an address that is a multiple of blockSize.
func allocateBlocks(size int) []byte {
	buffer := make([]byte, size+blockSize)
	start := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[start : start+size : start+size]
}

// directFile bypasses the page cache where the system allows it. The log is
// seldom read, and allocating its pages costs more CPU time than writing them.
type directFile struct {
	vfs.File
	isDirect bool
}

func newDirectFile(file vfs.File) *directFile {
	return &directFile{File: file, isDirect: setDirectIO(file, true)}
}

// writeBlocks takes whole blocks from allocateBlocks.
func (file *directFile) writeBlocks(blocks []byte, offset int64) error {
	_, err := file.WriteAt(blocks, offset)
	if file.isDirect && errors.Is(err, syscall.EINVAL) { // The file system needs another alignment.
		file.isDirect = false
		setDirectIO(file.File, false)
		_, err = file.WriteAt(blocks, offset)
	}
	return err
}

func (file *directFile) closeIfOpen() error {
	if file == nil {
		return nil
	}
	return file.Close()
}

// blockWriter appends to a file in whole blocks. Like the page cache, it writes a partial last block again as it fills.
type blockWriter struct {
	file *directFile
	// buffer holds the file's content from offset on.
	buffer []byte
	offset int64
	err    error
}

func (w *blockWriter) reset(file *directFile) { *w = blockWriter{file: file, buffer: w.buffer[:0]} }

// getSize returns the number of appended bytes.
func (w *blockWriter) getSize() int64 { return w.offset + int64(len(w.buffer)) }

// appendBytes leaves an error to the next flush.
func (w *blockWriter) appendBytes(data []byte) {
	for len(data) > 0 && w.err == nil {
		size := min(len(data), cap(w.buffer)-len(w.buffer))
		w.buffer, data = append(w.buffer, data[:size]...), data[size:]
		if len(w.buffer) == cap(w.buffer) {
			w.err = w.flush()
		}
	}
}

// flush writes the appended bytes, followed by zeros up to the end of their block.
func (w *blockWriter) flush() error {
	if w.err != nil || len(w.buffer) == 0 {
		return w.err
	}
	size := len(w.buffer)
	blocks := w.buffer[:(size+blockSize-1)/blockSize*blockSize]
	clear(blocks[size:])
	w.err = w.file.writeBlocks(blocks, w.offset)
	completeSize := size / blockSize * blockSize
	w.buffer, w.offset = w.buffer[:copy(w.buffer, w.buffer[completeSize:])], w.offset+int64(completeSize)
	return w.err
}
