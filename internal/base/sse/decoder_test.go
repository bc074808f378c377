package sse

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// decodeInFragments overwrites each fragment after use, as a reader with one buffer does.
func decodeInFragments(stream string, fragmentSize, maxEventBytes int) ([]string, error) {
	decoder := Decoder{MaxEventBytes: maxEventBytes}
	var events []string
	for fragment := range slices.Chunk([]byte(stream), fragmentSize) {
		decoder.Feed(fragment)
		for decoder.Next() {
			event := decoder.Event()
			events = append(events, fmt.Sprintf("%s|%s|%s", event.ID, event.Type, event.Data))
		}
		clear(fragment)
	}
	return events, decoder.Err()
}

const sampleStream = "\xef\xbb\xbfdata: é😀\n\n: ping\nid: 7\nevent: delta\ndata:a\n: ping\ndata:  b\ndata\n\n" +
	"event: ignored\nretry: 5\n\n\nerror: failed\n\ndata: [DONE]\n\ndata: incomplete\n"

func TestDecoderIsIndependentOfFragmentsAndLineEndings(t *testing.T) {
	expected := []string{"||é😀", "7|delta|a\n b\n", "|error|failed", "||[DONE]"}
	for _, lineEnding := range []string{"\n", "\r\n", "\r"} {
		stream := strings.ReplaceAll(sampleStream, "\n", lineEnding)
		for size := 1; size <= len(stream); size++ {
			if actual, err := decodeInFragments(stream, size, 0); err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("lineEnding=%q, fragmentSize=%d: expected %q, actual %q with error %v", lineEnding, size, expected, actual, err)
			}
		}
	}
}

func TestDecoderEnforcesMaxEventBytes(t *testing.T) {
	for _, stream := range []string{strings.Repeat("x", 33), "data: " + strings.Repeat("x", 33) + "\n\n", strings.Repeat("data: xxxx\n", 8)} {
		for _, size := range []int{1, len(stream)} {
			if events, err := decodeInFragments(stream, size, 32); !errors.Is(err, ErrEventTooLarge) || len(events) > 0 {
				t.Errorf("stream=%q, fragmentSize=%d: expected ErrEventTooLarge, actual %q with error %v", stream, size, events, err)
			}
		}
	}
}

func TestDecoderDoesNotAllocate(t *testing.T) {
	var decoder Decoder
	stream, eventCount := []byte("id: 1\ndata: first\n\nid: 2\ndata: second\n\n"), 0
	allocationCount := testing.AllocsPerRun(99, func() {
		for fragment := range slices.Chunk(stream, 30) {
			for decoder.Feed(fragment); decoder.Next(); {
				eventCount++
			}
		}
	})
	if allocationCount != 0 || eventCount != 200 {
		t.Errorf("expected 0 allocations and 200 events, actual %g and %d", allocationCount, eventCount)
	}
}

func FuzzDecoder(f *testing.F) {
	f.Add(sampleStream, uint8(2))
	f.Add("data: a\r\n\rdata: b\r\r\n", uint8(0))
	f.Fuzz(func(t *testing.T, stream string, fragmentSize uint8) {
		expected, expectedError := decodeInFragments(stream, len(stream)+1, 64)
		actual, actualError := decodeInFragments(stream, int(fragmentSize)+1, 64)
		if !slices.Equal(actual, expected) || (actualError == nil) != (expectedError == nil) {
			t.Errorf("expected %q with error %v, actual %q with error %v", expected, expectedError, actual, actualError)
		}
	})
}
