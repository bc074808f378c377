package packfile

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/database"
)

const (
	// WholeFile is the end offset that selects all of a file.
	WholeFile = math.MaxUint32
	// ScrubInterval is the pause before each pass of a background scrub.
	ScrubInterval = 10 * time.Minute
	// scrubBytesPerSecond covers the hour of results of the reference load in about half an hour.
	scrubBytesPerSecond = 8 << 20
)

// Visitor receives an intact record. data is valid only during the call.
type Visitor func(location Location, data []byte)

// Scan calls visit for each intact record before endOffset. It reads the disk and not the page cache, which can hold
// bytes that a killed process did not sync or that a failed sync did not write. It returns false if the file is empty,
// ends before endOffset, or has bytes that are neither intact nor erased. It wraps ErrDamaged if the file is missing.
func (directory Directory) Scan(file, endOffset uint32, visit Visitor) (isClean bool, err error) {
	handle, err := directory.FS.Open(directory.buildPath(file))
	if err != nil {
		return false, classifyError(err)
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err = errors.Join(err, database.DropCachedPages(handle)); err != nil {
		return false, classifyError(err)
	}
	size := min(info.Size(), int64(endOffset))
	isClean, err = scanRecords(io.NewSectionReader(handle, 0, size), file, visit)
	return isClean && size > 0 && (endOffset == WholeFile || size == int64(endOffset)), classifyError(err)
}

func scanRecords(source *io.SectionReader, file uint32, visit Visitor) (isClean bool, err error) {
	reader := bufio.NewReaderSize(source, int(min(source.Size(), bufferBytes)))
	var record []byte
	isClean = true
	for offset := int64(0); offset < source.Size(); offset += int64(len(record)) {
		header, err := reader.Peek(HeaderSize)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		size := HeaderSize + decodeDataSize(header)
		if size == HeaderSize || offset+int64(size) > source.Size() {
			return false, nil
		}
		record = slices.Grow(record[:0], size)[:size]
		if _, err := io.ReadFull(reader, record); err != nil {
			return false, err
		}
		if isIntact(record) {
			visit(Location{File: file, Offset: uint32(offset), Size: uint32(size)}, record[HeaderSize:])
		} else if !slices.Equal(record, buildErasedRecord(uint32(size))) {
			isClean = false
		}
	}
	return isClean, nil
}

// Scrub is Scan at the rate of a background task. It returns the size of the intact records,
// and false if the file is not clean or could not be read.
func (directory Directory) Scrub(ctx context.Context, file, endOffset uint32) (byteCount int64, isClean bool) {
	isClean, err := directory.Scan(file, endOffset, func(location Location, _ []byte) {
		byteCount += int64(location.Size)
	})
	timing.Sleep(ctx, time.Duration(byteCount)*time.Second/scrubBytesPerSecond)
	return byteCount, isClean && err == nil
}

// Salvage calls visit for each intact record of at most maxDataBytes in a file that is not clean.
// Unlike Scan, it finds the records that follow a damaged header, by trying every offset.
func (directory Directory) Salvage(file uint32, maxDataBytes int, visit Visitor) error {
	handle, err := directory.FS.Open(directory.buildPath(file))
	if err != nil {
		return classifyError(err)
	}
	defer handle.Close()
	content, err := io.ReadAll(handle)
	for offset := 0; offset+HeaderSize < len(content); {
		dataSize := decodeDataSize(content[offset:])
		end := offset + HeaderSize + dataSize
		if dataSize > maxDataBytes || end > len(content) || !isIntact(content[offset:end]) {
			offset++
			continue
		}
		visit(Location{File: file, Offset: uint32(offset), Size: uint32(end - offset)}, content[offset+HeaderSize:end])
		offset = end
	}
	return classifyError(err)
}
