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

	"lengthwise/internal/testing/testutil"
)

// createArchive returns a .tar.zst of the files under the given paths, which are relative to directory.
func createArchive(t *testing.T, directory string, paths []string) []byte {
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	testutil.RequireNoError(t, err)
	writer, files := tar.NewWriter(compressor), os.DirFS(directory)
	for _, root := range paths {
		testutil.RequireNoError(t, fs.WalkDir(files, root, func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := fs.ReadFile(files, name)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: name, Mode: 0o600, Size: int64(len(data))}))
			_, err = writer.Write(data)
			return err
		}))
	}
	testutil.RequireNoError(t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

func extractArchive(t *testing.T, archivePath, directory string) {
	archive, err := os.ReadFile(archivePath)
	testutil.RequireNoError(t, err)
	decompressor, err := zstd.NewReader(bytes.NewReader(archive))
	testutil.RequireNoError(t, err)
	defer decompressor.Close()
	root, err := os.OpenRoot(directory)
	testutil.RequireNoError(t, err)
	defer root.Close()
	reader := tar.NewReader(decompressor)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return
		}
		testutil.RequireNoError(t, err)
		data := make([]byte, header.Size)
		_, err = io.ReadFull(reader, data)
		testutil.RequireNoError(t, errors.Join(err, root.MkdirAll(path.Dir(header.Name), 0o700), root.WriteFile(header.Name, data, 0o600)))
	}
}
