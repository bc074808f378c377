package bodystore

import (
	"bytes"
	"runtime"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestAssemblingAllocatesBodyOnce(t *testing.T) {
	const bodySize = 8 << 20
	body, spec := generateBody(1, bodySize), &request.Spec{Caller: "caller"}
	var records []record
	for name, chunk := range newSplitter().splitBody(spec.Caller, body) {
		spec.BodyChunks, records = append(spec.BodyChunks, name[:]...), append(records, compressChunk(name, chunk))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	assembled, err := assembleBody(spec, records)
	runtime.ReadMemStats(&after)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "equality of the bodies", true, bytes.Equal(body, assembled))
	// The margin is for the decoders, of which the race detector discards a quarter.
	testutil.ExpectInRange(t, "allocated bytes", bodySize, 8*bodySize, after.TotalAlloc-before.TotalAlloc)
}
