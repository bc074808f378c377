package request

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// listRuns returns the events with all consecutive text of one kind joined, which JoinText must not change.
func listRuns(output Output) (runs []Event) {
	for event := range output.Events() {
		if last := len(runs) - 1; last >= 0 && event.Kind != ChunkEvent && runs[last].Kind == event.Kind {
			runs[last].Data = append(runs[last].Data, event.Data...)
		} else {
			runs = append(runs, Event{Kind: event.Kind, Data: bytes.Clone(event.Data)})
		}
	}
	return runs
}

func TestJoinTextKeepsContentAndChunks(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var output Output
		for range random.IntN(20) {
			data := make([]byte, random.IntN(1<<random.IntN(11)))
			for index := range data {
				data[index] = byte(random.Uint32())
			}
			output = output.Append(EventKind(random.IntN(4)*random.IntN(2)), data)
		}
		expected, size := listRuns(output), len(output)
		joined := output.JoinText()
		isEqual := slices.EqualFunc(expected, listRuns(joined), func(left, right Event) bool {
			return left.Kind == right.Kind && bytes.Equal(left.Data, right.Data)
		})
		if !isEqual || !bytes.HasPrefix(output, joined) {
			t.Fatalf("seed %d: expected the same content within the %d original bytes, actual %q", seed, size, joined)
		}
	}
}

func TestJoinTextMakesOneEventOfShortTokens(t *testing.T) {
	output := Output{}.Append(TextEvent, []byte("one")).Append(TextEvent, []byte(" two"))
	if actual, expected := output.JoinText(), (Output{}).Append(TextEvent, []byte("one two")); !bytes.Equal(actual, expected) {
		t.Errorf("expected %q, actual %q", expected, actual)
	}
}
