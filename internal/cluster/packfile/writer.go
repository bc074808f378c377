package packfile

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
)

// maxFileBytes is the size at which the next record starts a new file.
const maxFileBytes = 64 << 20

// writeBuffers holds a *[]byte for each Writer that is between an Add and the next Sync.
var writeBuffers = sync.Pool{New: func() any { return new(make([]byte, 0, bufferBytes+bufferBytes/8)) }}

// Writer appends records to a Directory. It belongs to one goroutine at a time.
type Writer struct {
	directory Directory
	// file and size are the end of the last added record. While size is 0, file does not exist yet.
	file, size uint32
	// handle and buffer are nil after Sync. buffer holds the unwritten bytes before size.
	handle vfs.File
	buffer *[]byte
	err    error
}

// NewWriter returns a writer that starts with the file after lastFile.
func NewWriter(directory Directory, lastFile uint32) *Writer {
	return &Writer{directory: directory, file: lastFile + 1}
}

// GetEnd returns the position of the next record, unless that starts a new file.
func (writer *Writer) GetEnd() (file, offset uint32) { return writer.file, writer.size }

// Add appends a record, which is durable once Sync has returned nil. Empty data has no record and the zero Location.
func (writer *Writer) Add(data []byte) Location {
	if len(data) == 0 {
		return Location{}
	}
	if writer.size >= maxFileBytes {
		writer.Rotate()
	}
	if writer.buffer == nil {
		writer.buffer = writeBuffers.Get().(*[]byte)
	}
	location := Location{File: writer.file, Offset: writer.size, Size: uint32(HeaderSize + len(data))}
	*writer.buffer = appendRecord(*writer.buffer, data)
	writer.size += location.Size
	if len(*writer.buffer) >= bufferBytes {
		writer.writeBuffer()
	}
	return location
}

func (writer *Writer) writeBuffer() {
	buffered := *writer.buffer
	*writer.buffer = buffered[:0]
	offset := int64(writer.size) - int64(len(buffered))
	if writer.err == nil && writer.handle == nil {
		writer.err = writer.openFile()
	}
	if writer.err == nil {
		_, writer.err = writer.handle.WriteAt(buffered, offset)
	}
}

func (writer *Writer) openFile() error {
	directory := writer.directory
	// A file that already has records is created again if something else has removed it.
	_, err := directory.FS.Stat(directory.buildPath(writer.file))
	isNew := err != nil
	if isNew {
		if err := database.CreateDirectory(directory.FS, directory.Path); err != nil {
			return err
		}
	}
	handle, err := directory.FS.OpenReadWrite(directory.buildPath(writer.file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if writer.handle = handle; isNew {
		return database.SyncDirectory(directory.FS, directory.Path)
	}
	return nil
}

func (writer *Writer) closeFile() {
	if writer.buffer == nil {
		return
	}
	writer.writeBuffer()
	if writer.handle != nil {
		writer.err = errors.Join(writer.err, writer.handle.SyncData(), writer.handle.Close())
	}
	writeBuffers.Put(writer.buffer)
	writer.handle, writer.buffer = nil, nil
}

// Rotate ends the current file, unless it is empty.
func (writer *Writer) Rotate() {
	if writer.closeFile(); writer.size > 0 {
		writer.file, writer.size = writer.file+1, 0
	}
}

// Sync makes the records that were added since the previous call durable. After an error, they are lost and later ones go to a new file.
func (writer *Writer) Sync() error {
	writer.closeFile()
	err := writer.err
	if err != nil {
		writer.Rotate()
		writer.err, err = nil, fmt.Errorf("append to the files in %s: %w", writer.directory.Path, err)
	}
	return err
}
