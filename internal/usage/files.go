package usage

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// fileTimeLayout makes the names sort by creation time.
	fileTimeLayout = "20060102T150405.000000Z"
	fileExtension  = ".jsonl"
	// minFileCount is the number of files among which maxBytes is divided, so that a deletion removes a small part.
	minFileCount  = 16
	maxBatchBytes = 1 << 20
)

// fileSeries appends to one replica's newest file. It never reopens or renames a file, so
// a line that a crash cut short is the last of its file, and a collector can take any older file.
type fileSeries struct {
	directory, replicaName string
	maxBytes               int64
	logger                 *slog.Logger

	// file is nil after a failure.
	file      *os.File
	byteCount int64
	startTime time.Time
}

func (series *fileSeries) getMaxFileBytes() int64 { return series.maxBytes / minFileCount }

func (series *fileSeries) getMaxBatchBytes() int {
	return int(min(maxBatchBytes, series.getMaxFileBytes()/2))
}

// appendLines returns nil once lines are synced. After an error the same lines can be passed again.
func (series *fileSeries) appendLines(lines []byte) error {
	if !series.canAppend(len(lines)) {
		if err := series.startFile(); err != nil {
			return err
		}
	}
	_, err := series.file.Write(lines)
	if err == nil {
		err = series.file.Sync()
	}
	if err == nil {
		series.byteCount += int64(len(lines))
		return nil
	}
	if series.byteCount == 0 { // A full disk would otherwise get a file for each retry.
		err = errors.Join(err, os.Remove(series.file.Name()))
	}
	return errors.Join(err, series.closeFile())
}

// canAppend is false in a new hour, for a full file, and for one that another program has moved or removed.
func (series *fileSeries) canAppend(byteCount int) bool {
	if series.file == nil || !time.Now().Truncate(time.Hour).Equal(series.startTime.Truncate(time.Hour)) ||
		series.byteCount > 0 && series.byteCount+int64(byteCount) > series.getMaxFileBytes() {
		return false
	}
	_, err := os.Stat(series.file.Name())
	return err == nil
}

func (series *fileSeries) startFile() (err error) {
	if err := errors.Join(series.closeFile(), os.MkdirAll(series.directory, 0o750)); err != nil {
		return err
	}
	if err := series.removeOldFiles(); err != nil {
		series.logger.Error("old usage log files cannot be removed", "error", err)
	}
	series.byteCount, series.startTime = 0, selectLaterTime(time.Now(), series.startTime.Add(time.Microsecond))
	name := series.replicaName + "-" + series.startTime.UTC().Format(fileTimeLayout) + fileExtension
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL | os.O_APPEND
	if series.file, err = os.OpenFile(filepath.Join(series.directory, name), flags, 0o640); err != nil {
		return err
	}
	directory, err := os.Open(series.directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func selectLaterTime(left, right time.Time) time.Time {
	if left.After(right) {
		return left
	}
	return right
}

func (series *fileSeries) closeFile() (err error) {
	if series.file != nil {
		err, series.file = series.file.Close(), nil
	}
	return err
}

// isOwnFile is false for the files of other replicas, also of one whose name begins with this one's.
func (series *fileSeries) isOwnFile(name string) bool {
	timeText, hasPrefix := strings.CutPrefix(name, series.replicaName+"-")
	_, err := time.Parse(fileTimeLayout+fileExtension, timeText)
	return hasPrefix && err == nil
}

// removeOldFiles keeps the newest files that leave room for one more within maxBytes.
func (series *fileSeries) removeOldFiles() error {
	entries, err := os.ReadDir(series.directory)
	remainingBytes := series.maxBytes - series.getMaxFileBytes()
	for _, entry := range slices.Backward(entries) {
		if !series.isOwnFile(entry.Name()) {
			continue
		}
		info, entryError := entry.Info()
		if entryError == nil {
			if remainingBytes -= info.Size(); remainingBytes < 0 {
				series.logger.Warn("removing a usage log file to stay within usage.max_log_bytes", "file", entry.Name())
				entryError = os.Remove(filepath.Join(series.directory, entry.Name()))
			}
		}
		if entryError != nil && !errors.Is(entryError, fs.ErrNotExist) { // A collector may take files at any time.
			err = errors.Join(err, fmt.Errorf("%s: %w", entry.Name(), entryError))
		}
	}
	return err
}
