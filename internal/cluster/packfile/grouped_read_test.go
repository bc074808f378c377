package packfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/testing/testutil"
)

func TestVisitIntactReadsEachRunOnce(t *testing.T) {
	operationCounts := map[errorfs.OpKind]int{}
	directory := Directory{errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		operationCounts[operation.Kind]++
		return nil
	})), "/a"}
	writer := NewWriter(directory, 0)
	locations := addTexts(t, writer, "a", "erased", "b", strings.Repeat("x", 2*maxGapBytes), "c", strings.Repeat("x", bufferBytes))
	erased, pastEnd, removed := locations[1], Location{1, locations[5].getEnd(), 9}, Location{2, 0, 9}
	testutil.RequireNoError(t, directory.Erase([]Location{erased}))
	clear(operationCounts)
	var initials string
	locations = append([]Location{removed, pastEnd, locations[0]}, slices.Delete(locations, 3, 4)...)
	actual := directory.VisitIntact(locations, func(data []byte) { initials += string(data[:1]) })
	testutil.ExpectEqual(t, "intact records", "aabcx", initials)
	testutil.ExpectEqual(t, "doubtful records", fmt.Sprint([]Location{erased, pastEnd, removed}), fmt.Sprint(actual))
	testutil.ExpectEqual(t, "opens", 2, operationCounts[errorfs.OpOpen])
	testutil.ExpectEqual(t, "reads", 4, operationCounts[errorfs.OpFileReadAt])
}
