package request

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func buildListedObjects(count int) []*Object {
	objects := make([]*Object, count)
	for index := range objects {
		id := binary.BigEndian.AppendUint32(nil, uint32(index))
		objects[index] = &Object{Id: id, Caller: []string{"owner", "owner", "other"}[index%3], Kind: uint32(index % 5)}
	}
	return objects
}

func shuffleObjects(objects []*Object, random *rand.Rand) []*Object {
	shuffled := slices.Clone(objects)
	random.Shuffle(len(shuffled), func(left, right int) { shuffled[left], shuffled[right] = shuffled[right], shuffled[left] })
	return shuffled
}

func TestPagesListEveryMatchingObjectInOrder(t *testing.T) {
	objects, random := buildListedObjects(300), rand.New(rand.NewPCG(1, 2))
	for _, isDescending := range []bool{false, true} {
		for _, limit := range []int{0, 1, 2, 7, 80, 160, 1000} {
			query := &ObjectQuery{Caller: "owner", Kinds: []uint32{1, 2, 3, 4}, IsDescending: isDescending, Limit: uint32(limit)}
			remaining := slices.DeleteFunc(slices.Clone(objects), func(object *Object) bool {
				return object.Caller != "owner" || object.Kind == 0
			})
			if isDescending {
				slices.Reverse(remaining)
			}
			for {
				expected, actual := remaining[:min(limit, len(remaining))], query.SelectPage(shuffleObjects(objects, random))
				if !slices.Equal(expected, actual) {
					t.Fatalf("SelectPage(%v): expected %v, actual %v", query, expected, actual)
				}
				if len(actual) == 0 {
					break
				}
				remaining, query.AfterId = remaining[len(actual):], actual[len(actual)-1].Id
			}
		}
	}
}

func BenchmarkSelectPage(b *testing.B) {
	for _, count := range []int{10_000, 100_000} {
		b.Run(fmt.Sprintf("objects=%d", count), func(b *testing.B) {
			objects := shuffleObjects(buildListedObjects(count), rand.New(rand.NewPCG(1, 2)))
			query := &ObjectQuery{Caller: "owner", Kinds: []uint32{1, 2, 3, 4}, Limit: 100}
			for b.Loop() {
				query.SelectPage(slices.Clone(objects))
			}
		})
	}
}
