package openai

import (
	"slices"
	"testing"

	"github.com/tidwall/gjson"
)

func TestToolCallIndexerSeparatesCalls(t *testing.T) {
	for chunks, expected := range map[string][]int{
		`[{"index":0,"id":"a"},{"index":1,"id":"b"},{"index":0},{"index":1,"id":""}]`:              {0, 1, 0, 1},
		`[{"index":0,"id":"a"},{"index":0,"id":"b"},{"index":0},{"index":0,"id":"a"},{"index":0}]`: {0, 1, 1, 0, 0},
		`[{"id":"a"},{},{"id":"b"},{"id":"b"}]`:                                                    {0, 0, 1, 1},
		`[{"index":3},{"index":3,"id":"a"},{}]`:                                                    {0, 0, 0},
		`[{"index":0,"id":"call"},{"index":1,"id":"call"}]`:                                        {0, 1},
		`[{"function":{"name":"f","arguments":"{}"}},{"function":{"name":"g","arguments":"{}"}}]`:  {0, 1},
		`[{"function":{"name":"f","arguments":"{"}},{"function":{"name":"f","arguments":"}"}}]`:    {0, 0},
	} {
		var indexer ToolCallIndexer
		var actual []int
		for _, chunk := range gjson.Parse(chunks).ForEach {
			index, isNew := indexer.GetIndex(chunk)
			if isNew == slices.Contains(actual, index) {
				t.Errorf("%s: chunk %d has index %d with isNew=%t", chunks, len(actual), index, isNew)
			}
			actual = append(actual, index)
		}
		if !slices.Equal(expected, actual) {
			t.Errorf("%s: expected indexes %v, actual %v", chunks, expected, actual)
		}
	}
}
