package database

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func openTestDatabase(fs vfs.FS) (*pebble.DB, error) {
	return Open("data", &pebble.Options{FS: fs}, slog.New(slog.DiscardHandler), func(error) {})
}

func createTestFiles(t *testing.T) *vfs.MemFS {
	fs := vfs.NewMem()
	opened, err := openTestDatabase(fs)
	testutil.RequireNoError(t, err)
	for index := range 30 {
		testutil.RequireNoError(t, opened.Set(fmt.Append(nil, index), make([]byte, 100), pebble.Sync))
		if index%10 == 5 {
			testutil.RequireNoError(t, opened.Flush())
		}
	}
	testutil.RequireNoError(t, opened.Close())
	return fs
}

func TestUnknownOpenErrorIsNotCorruption(t *testing.T) {
	fs := errorfs.Wrap(createTestFiles(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList {
			return errorfs.ErrInjected
		}
		return nil
	}))
	if _, err := openTestDatabase(fs); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("expected an error other than ErrCorrupt, actual %v", err)
	}
}

// A replica with damaged files must recover without an operator.
func TestDamagedFileOpensOrReportsCorruption(t *testing.T) {
	for seed := range uint64(200) {
		fs, random := createTestFiles(t), rand.New(rand.NewPCG(seed, 0))
		names, err := fs.List("data")
		testutil.RequireNoError(t, err)
		slices.Sort(names)
		path := fs.PathJoin("data", names[random.IntN(len(names))])
		file, err := fs.Open(path)
		testutil.RequireNoError(t, err)
		content, err := io.ReadAll(file)
		testutil.RequireNoError(t, errors.Join(err, file.Close(), fs.Remove(path)))
		if len(content) == 0 {
			continue
		}
		if offset := random.IntN(len(content)); seed%4 == 0 {
			content = content[:offset]
		} else {
			content[offset] ^= 1 << random.IntN(8)
		}
		if seed%20 != 0 {
			file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			_, err = file.Write(content)
			testutil.RequireNoError(t, errors.Join(err, file.Close()))
		}
		if opened, err := openTestDatabase(fs); err == nil {
			_ = opened.Close()
		} else if !errors.Is(err, ErrCorrupt) {
			t.Errorf("seed=%d, file %s: expected ErrCorrupt, actual %v", seed, path, err)
		}
	}
}
