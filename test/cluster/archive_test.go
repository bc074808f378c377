package cluster

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// createArchive returns a .tar.zst of the files under the given paths, which are relative to directory.
func createArchive(t *testing.T, directory string, paths []string) []byte {
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	requireNoError(t, err)
	writer, files := tar.NewWriter(compressor), os.DirFS(directory)
	for _, root := range paths {
		requireNoError(t, fs.WalkDir(files, root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, name)
			requireNoError(t, err)
			requireNoError(t, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))}))
			_, err = writer.Write(data)
			return err
		}))
	}
	requireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

func extractArchive(t *testing.T, archivePath, directory string) {
	archive, err := os.ReadFile(archivePath)
	requireNoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(archive))
	requireNoError(t, err)
	defer decompressor.Close()
	root, err := os.OpenRoot(directory)
	requireNoError(t, err)
	defer root.Close()
	reader := tar.NewReader(decompressor)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		requireNoError(t, err)
		data := make([]byte, header.Size)
		_, err = io.ReadFull(reader, data)
		requireNoError(t, errors.Join(err, root.MkdirAll(path.Dir(header.Name), 0o700), root.WriteFile(header.Name, data, 0o600)))
	}
}
