// Package syncmarker stores a replica's recovery.Marker where it survives the process, but neither the machine's
// restart nor the restoration of a volume. A missing marker costs only availability. An outdated or forged one could
// cost data, so the file is private to its user, named after the machine's boot, and on Linux in memory.
package syncmarker

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lengthwise/internal/base/boot"
	"lengthwise/internal/cluster/recovery"
)

const (
	// A file holds the three integers of a marker, and then the path of its data directory.
	markerBytes = 3 * 8
	fileSuffix  = ".marker"
	// orphanAge protects the file of a replica that is just creating its data directory.
	orphanAge = time.Minute
)

// File is the marker of one replica. It is not safe for concurrent use.
type File struct {
	file   *os.File
	buffer [markerBytes]byte
}

// Owner identifies a marker.
type Owner struct {
	// RuntimeDirectory may be shared with other users. The default is $RUNTIME_DIRECTORY, and then the platform's.
	RuntimeDirectory string
	DataDirectory    string
	ReplicaName      string
}

// Open opens or creates the marker of owner, and removes those whose data directories no longer exist.
func Open(owner Owner) (*File, error) {
	directory, name, dataPath, err := owner.locateFile()
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	removeOrphans(directory, name)
	file, err := directory.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	// This allocates the marker's page, so that Store cannot fail on a full file system.
	if _, err := file.WriteAt([]byte(dataPath), markerBytes); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &File{file: file}, nil
}

// Remove deletes the marker of owner, as a restart of the machine does. The replica must not be running.
func Remove(owner Owner) error {
	directory, name, _, err := owner.locateFile()
	if err != nil {
		return err
	}
	defer directory.Close()
	return directory.RemoveAll(name)
}

func (owner Owner) locateFile() (directory *os.Root, name, dataPath string, err error) {
	if dataPath, err = filepath.Abs(owner.DataDirectory); err != nil {
		return nil, "", "", err
	}
	bootID, err := boot.ReadID()
	if err != nil {
		return nil, "", "", fmt.Errorf("read the machine's boot ID: %w", err)
	}
	digest := sha256.Sum256([]byte(dataPath + "\x00" + owner.ReplicaName))
	name = fmt.Sprintf("%x.%s%s", digest[:16], bootID, fileSuffix)
	// systemd separates several directories with colons.
	serviceDirectory, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":")
	directory, err = openPrivateDirectory(cmp.Or(owner.RuntimeDirectory, serviceDirectory, getDefaultDirectory()))
	return directory, name, dataPath, err
}

// openPrivateDirectory checks the opened directory itself, because another user can create or replace its path.
func openPrivateDirectory(parent string) (*os.Root, error) {
	if err := checkFileSystem(parent); err != nil {
		return nil, err
	}
	path := filepath.Join(parent, fmt.Sprint("lengthwise-", os.Geteuid()))
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	directory, err := os.OpenRoot(path)
	if err != nil {
		return nil, err
	}
	if err := checkPrivate(directory, path); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

func checkPrivate(directory *os.Root, path string) error {
	opened, err := directory.Stat(".")
	if err != nil {
		return err
	}
	if named, err := os.Lstat(path); err != nil || !os.SameFile(opened, named) {
		return fmt.Errorf("%s is a symbolic link, expected a directory", path)
	}
	userID, mode := int(opened.Sys().(*syscall.Stat_t).Uid), opened.Mode().Perm()
	if userID != os.Geteuid() || mode&0o077 != 0 {
		return fmt.Errorf("directory %s has uid=%d and mode=%#o, expected uid=%d and mode=0700",
			path, userID, mode, os.Geteuid())
	}
	return nil
}

// removeOrphans also removes the files of earlier boots. It ignores errors, because the next start tries again.
func removeOrphans(directory *os.Root, ownName string) {
	_, currentSuffix, _ := strings.Cut(ownName, ".")
	entries, _ := fs.ReadDir(directory.FS(), ".")
	for _, entry := range entries {
		name := entry.Name()
		if name != ownName && strings.HasSuffix(name, fileSuffix) &&
			(!strings.HasSuffix(name, currentSuffix) || isOrphan(directory, entry)) {
			_ = directory.Remove(name)
		}
	}
}

func isOrphan(directory *os.Root, entry fs.DirEntry) bool {
	info, err := directory.Lstat(entry.Name())
	if err != nil || time.Since(info.ModTime()) < orphanAge {
		return false
	}
	content, err := directory.ReadFile(entry.Name())
	if err != nil {
		return false
	}
	_, err = os.Stat(string(content[min(markerBytes, len(content)):]))
	return errors.Is(err, fs.ErrNotExist)
}

// GetPath returns the path of the file.
func (f *File) GetPath() string { return f.file.Name() }

// Load returns the zero value if no marker was stored.
func (f *File) Load() (recovery.Marker, error) {
	if _, err := f.file.ReadAt(f.buffer[:], 0); errors.Is(err, io.EOF) {
		return recovery.Marker{}, nil
	} else if err != nil {
		return recovery.Marker{}, err
	}
	return recovery.Marker{
		LineageID:   binary.LittleEndian.Uint64(f.buffer[:]),
		Incarnation: binary.LittleEndian.Uint64(f.buffer[8:]),
		Sequence:    binary.LittleEndian.Uint64(f.buffer[16:]),
	}, nil
}

// Store replaces the marker with one write within a page, which the death of the process cannot interrupt.
func (f *File) Store(marker recovery.Marker) error {
	binary.LittleEndian.PutUint64(f.buffer[:], marker.LineageID)
	binary.LittleEndian.PutUint64(f.buffer[8:], marker.Incarnation)
	binary.LittleEndian.PutUint64(f.buffer[16:], marker.Sequence)
	_, err := f.file.WriteAt(f.buffer[:], 0)
	return err
}

// Close keeps the marker for the next start.
func (f *File) Close() error { return f.file.Close() }
