// Package packfile stores checksummed records in numbered, append-only files.
// A record is written once and never moved. It leaves the disk when its file is
// removed, or when it is overwritten with zeros. The caller keeps the index and
// decides when. See journal/state-store.md.
package packfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/database"
)

const (
	fileSuffix = ".pack"
	// bufferBytes is the size of one read of a scan and of one write. It fits in a processor's own cache.
	bufferBytes = 256 << 10
)

// ErrDamaged reports a record that is missing, erased, unreadable or fails its checksum. Other records are unaffected.
var ErrDamaged = errors.New("stored record is damaged")

// ErrUnreadable is an ErrDamaged that says nothing about the stored bytes: a later read may succeed.
var ErrUnreadable = fmt.Errorf("%w or unreadable", ErrDamaged)

// Directory holds one series of files. It is created by the first write. A
// Directory keeps no file open between calls, and is safe for concurrent use.
type Directory struct {
	FS   vfs.FS
	Path string
}

func (directory Directory) buildPath(file uint32) string {
	return directory.FS.PathJoin(directory.Path, fmt.Sprintf("%06d%s", file, fileSuffix))
}

// ListFiles returns the file numbers in ascending order.
func (directory Directory) ListFiles() ([]uint32, error) {
	names, err := directory.FS.List(directory.Path)
	var files []uint32
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, fileSuffix), 10, 32); err == nil {
			files = append(files, uint32(number))
		}
	}
	slices.Sort(files)
	return files, ignoreMissing(err)
}

func ignoreMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// GetFileSize returns 0 for a file that does not exist.
func (directory Directory) GetFileSize(file uint32) (int64, error) {
	info, err := directory.FS.Stat(directory.buildPath(file))
	if err != nil {
		return 0, ignoreMissing(err)
	}
	return info.Size(), nil
}

// GetWriteTime returns the wall-clock time of a file's last write, or the zero time if that is unknown.
func (directory Directory) GetWriteTime(file uint32) time.Time {
	info, err := directory.FS.Stat(directory.buildPath(file))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// ReadRecord is ReadRecords for one record.
func (directory Directory) ReadRecord(location Location) ([]byte, error) {
	records, err := directory.ReadRecords(location)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}

// ReadRecords returns the data of the records at locations. It wraps ErrDamaged if one is not intact.
func (directory Directory) ReadRecords(locations ...Location) (records [][]byte, err error) {
	err = visitByFile(locations, func(file uint32, locations []Location) error {
		handle, err := directory.FS.Open(directory.buildPath(file))
		if err != nil {
			return classifyError(err)
		}
		defer handle.Close()
		for _, location := range locations {
			record := make([]byte, location.Size)
			count, err := handle.ReadAt(record, int64(location.Offset))
			if err != nil && !errors.Is(err, io.EOF) {
				return classifyError(err)
			}
			if !isIntact(record[:count]) {
				return fmt.Errorf("%w: file %s, offset=%d", ErrDamaged, directory.buildPath(file), location.Offset)
			}
			records = append(records, record[HeaderSize:])
		}
		return nil
	})
	return records, err
}

// classifyError wraps ErrUnreadable for a missing file and for an unreadable sector.
func classifyError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// visitByFile calls visit for each run of locations in one file.
func visitByFile(locations []Location, visit func(file uint32, locations []Location) error) error {
	for len(locations) > 0 {
		count := 1
		for count < len(locations) && locations[count].File == locations[0].File {
			count++
		}
		if err := visit(locations[0].File, locations[:count]); err != nil {
			return err
		}
		locations = locations[count:]
	}
	return nil
}

// modifyFile opens a file for modify and syncs it afterwards. It does nothing if the file has been removed.
func (directory Directory) modifyFile(file uint32, modify func(vfs.File) error) error {
	path := directory.buildPath(file)
	if _, err := directory.FS.Stat(path); err != nil {
		return ignoreMissing(err)
	}
	handle, err := directory.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(modify(handle), handle.SyncData(), handle.Close())
}

func sortLocations(locations []Location) {
	slices.SortFunc(locations, func(left, right Location) int {
		return cmp.Or(cmp.Compare(left.File, right.File), cmp.Compare(left.Offset, right.Offset))
	})
}

// Erase durably overwrites the records at locations with zeros. It sorts locations.
func (directory Directory) Erase(locations []Location) error {
	sortLocations(locations)
	return visitByFile(locations, func(file uint32, locations []Location) error {
		return directory.modifyFile(file, func(handle vfs.File) error {
			for _, location := range locations {
				if _, err := handle.WriteAt(buildErasedRecord(location.Size), int64(location.Offset)); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// EraseTail durably overwrites a file with zeros from offset on.
func (directory Directory) EraseTail(file, offset uint32) error {
	fileSize, err := directory.GetFileSize(file)
	if err != nil || fileSize <= int64(offset) {
		return err
	}
	return directory.modifyFile(file, func(handle vfs.File) error {
		_, err := handle.WriteAt(make([]byte, fileSize-int64(offset)), int64(offset))
		return err
	})
}

// RemoveFiles durably removes those of the given files that exist.
func (directory Directory) RemoveFiles(files ...uint32) error {
	if len(files) == 0 {
		return nil
	}
	for _, file := range files {
		if err := ignoreMissing(directory.FS.Remove(directory.buildPath(file))); err != nil {
			return err
		}
	}
	return ignoreMissing(database.SyncDirectory(directory.FS, directory.Path))
}
