package packfile

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func addTexts(t *testing.T, writer *Writer, texts ...string) (locations []Location) {
	for _, text := range texts {
		locations = append(locations, DecodeLocation(writer.Add([]byte(text)).Encode()))
	}
	testutil.RequireNoError(t, writer.Sync())
	return locations
}

func scanTexts(t *testing.T, directory Directory, file uint32) (texts string, isClean bool) {
	isClean, err := directory.Scan(file, WholeFile, func(_ Location, data []byte) { texts += string(data) })
	testutil.RequireNoError(t, err)
	return texts, isClean
}

func TestSyncedRecordsSurvivePowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	writer, large := NewWriter(Directory{files, "/a/b"}, 0), strings.Repeat("x", bufferBytes)
	locations := addTexts(t, writer, "one", large)
	writer.Rotate()
	locations = append(locations, addTexts(t, writer, "two")...)
	locations = append(locations, addTexts(t, writer, "three")...)
	directory := Directory{files.CrashClone(vfs.CrashCloneCfg{}), "/a/b"}
	records, err := directory.ReadRecords(locations...)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "data is complete", true, string(bytes.Join(records, nil)) == "one"+large+"twothree")
	testutil.ExpectEqual(t, "file of the last record", 2, locations[3].File)
}

func TestErasedRecordIsGoneAndSkipped(t *testing.T) {
	files := vfs.NewCrashableMem()
	locations := addTexts(t, NewWriter(Directory{files, "/"}, 0), "one", "secret", "two")
	testutil.RequireNoError(t, Directory{files, "/"}.Erase([]Location{locations[1], {File: 9, Size: 20}}))
	directory := Directory{files.CrashClone(vfs.CrashCloneCfg{}), "/"}
	stored := testutil.ReadFiles(t, directory.FS, "/")
	testutil.ExpectEqual(t, "one file without the record", true, len(stored) == 1 && !strings.Contains(stored[0], "secret"))
	texts, isClean := scanTexts(t, directory, 1)
	testutil.ExpectEqual(t, "scanned records", "onetwo", texts)
	testutil.ExpectEqual(t, "isClean", true, isClean)
	_, err := directory.ReadRecord(locations[1])
	testutil.ExpectEqual(t, "reading it is corruption", true, errors.Is(err, ErrDamaged))
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	source := Directory{vfs.NewMem(), "/"}
	locations := addTexts(t, NewWriter(source, 0), "one", "two")
	intact := []byte(testutil.ReadFiles(t, source.FS, "/")[0])
	for offset := range intact {
		flipped := bytes.Clone(intact)
		flipped[offset] ^= 0x40
		for _, content := range [][]byte{flipped, intact[:offset]} {
			directory := Directory{vfs.NewMem(), "/"}
			file, err := directory.FS.Create(directory.buildPath(1), vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(t, err)
			_, err = file.WriteAt(content, 0)
			testutil.RequireNoError(t, errors.Join(err, file.Close()))
			_, err = directory.ReadRecords(locations...)
			texts, isClean := scanTexts(t, directory, 1)
			endsAtRecord := len(content) == int(locations[1].Offset)
			if !errors.Is(err, ErrDamaged) || isClean != endsAtRecord || !slices.Contains([]string{"", "one", "two"}, texts) {
				t.Errorf("content %q: expected corruption, actual error %v, isClean=%t, records %q", content, err, isClean, texts)
			}
		}
	}
}

func TestWriterContinuesInNewFileAfterError(t *testing.T) {
	var isFailing atomic.Bool
	directory := Directory{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})), "/"}
	writer := NewWriter(directory, 0)
	isFailing.Store(true)
	writer.Add([]byte("lost"))
	testutil.ExpectEqual(t, "the failure is reported", true, errors.Is(writer.Sync(), errorfs.ErrInjected))
	isFailing.Store(false)
	testutil.ExpectEqual(t, "next location", Location{File: 2, Size: HeaderSize + 4}, addTexts(t, writer, "kept")[0])
}
