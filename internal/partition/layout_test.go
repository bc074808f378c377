package partition

import "testing"

func TestBucketsOfStoredLayoutsAreStable(t *testing.T) {
	for name, expected := range map[string]int{"": 0x99, "a": 0x5b} {
		if actual := FindBucket(name); actual != expected {
			t.Errorf("FindBucket(%q): expected %d, actual %d", name, expected, actual)
		}
	}
}
