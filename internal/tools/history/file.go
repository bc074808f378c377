package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
)

const (
	// fileSignature names the format and its version. A Zstandard stream of length-prefixed Records follows.
	fileSignature = formatName + " 1\n"
	formatName    = "lengthwise history"
	maxRecordSize = 64 << 20
)

// FileWriter is a Recorder that writes a history file.
type FileWriter struct {
	file    *os.File
	encoder *zstd.Encoder
}

// CreateFile creates or truncates the history file at path.
func CreateFile(path string) (*FileWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	_, writeErr := file.WriteString(fileSignature)
	encoder, err := zstd.NewWriter(file, zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err := errors.Join(writeErr, err); err != nil {
		return nil, errors.Join(fmt.Errorf("create history: %w", err), file.Close())
	}
	return &FileWriter{file: file, encoder: encoder}, nil
}

// RecordHeader implements Recorder.
func (writer *FileWriter) RecordHeader(header *Header) error {
	return writer.writeRecord(&Record{Header: header})
}

// RecordRequest implements Recorder.
func (writer *FileWriter) RecordRequest(request *Request) error {
	return writer.writeRecord(&Record{Request: request})
}

// Close marks the history as complete and closes the file.
func (writer *FileWriter) Close() error {
	return errors.Join(writer.writeRecord(&Record{Footer: true}), writer.encoder.Close(), writer.file.Close())
}

func (writer *FileWriter) writeRecord(record *Record) error {
	encoded, err := record.MarshalVT()
	if err == nil {
		_, err = writer.encoder.Write(append(binary.AppendUvarint(nil, uint64(len(encoded))), encoded...))
	}
	return err
}

// ReadFiles merges the partitions of one run into recorder, with every time relative
// to the first file's start. It fails if a partition is missing, repeated or truncated.
func ReadFiles(paths []string, recorder Recorder) error {
	merger := merger{recorder: recorder, partitions: map[int32]bool{}}
	for _, path := range paths {
		if err := merger.readFile(path); err != nil {
			return fmt.Errorf("read history %s: %w", path, err)
		}
	}
	if expectedCount := max(1, int(merger.firstHeader.GetPartitionCount())); len(paths) != expectedCount {
		return fmt.Errorf("read history: %d files, expected one for each of %d partitions", len(paths), expectedCount)
	}
	return nil
}

type merger struct {
	recorder    Recorder
	firstHeader *Header
	partitions  map[int32]bool
	buffer      []byte
}

func (merger *merger) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	signature := make([]byte, len(fileSignature))
	if _, err := io.ReadFull(file, signature); err != nil || string(signature) != fileSignature {
		return fmt.Errorf("file does not start with %q", fileSignature)
	}
	decoder, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decoder.Close()
	return merger.readRecords(bufio.NewReader(decoder))
}

func (merger *merger) readRecords(reader *bufio.Reader) error {
	var header *Header
	for {
		record, err := merger.readRecord(reader)
		switch {
		case err != nil:
			return fmt.Errorf("file is truncated or corrupt: %w", err)
		case header == nil && record.Header != nil:
			header = record.Header
			err = merger.addHeader(header)
		case header != nil && len(record.Request.GetClients()) > 0:
			record.Request.shiftTimes(header.StartUnixNanos - merger.firstHeader.StartUnixNanos)
			err = merger.recorder.RecordRequest(record.Request)
		case header != nil && record.Footer:
			return nil
		default:
			return errors.New("expected a header, then requests, then a footer")
		}
		if err != nil {
			return err
		}
	}
}

func (merger *merger) readRecord(reader *bufio.Reader) (*Record, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if size > maxRecordSize {
		return nil, fmt.Errorf("record size=%d, expected at most %d", size, maxRecordSize)
	}
	merger.buffer = slices.Grow(merger.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, merger.buffer); err != nil {
		return nil, err
	}
	record := &Record{}
	return record, record.UnmarshalVT(merger.buffer)
}

func (merger *merger) addHeader(header *Header) error {
	if merger.firstHeader != nil && header.describeRun() != merger.firstHeader.describeRun() {
		return fmt.Errorf("run has %s, expected %s as in the first file", header.describeRun(), merger.firstHeader.describeRun())
	}
	if merger.partitions[header.PartitionIndex] {
		return fmt.Errorf("partition %d/%d was already read", header.PartitionIndex, header.PartitionCount)
	}
	merger.partitions[header.PartitionIndex] = true
	if merger.firstHeader != nil {
		return nil
	}
	merger.firstHeader = header
	return merger.recorder.RecordHeader(header)
}

// IsHistoryFile reports whether the file at path is a history, of any format version.
func IsHistoryFile(path string) (bool, error) {
	file, err := os.Open(path)
	if err != nil {
		return false, err
	}
	defer file.Close()
	prefix, err := io.ReadAll(io.LimitReader(file, int64(len(formatName))))
	return string(prefix) == formatName, err
}
