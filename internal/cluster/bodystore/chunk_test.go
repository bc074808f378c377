package bodystore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
)

func generateConversation(style prompttest.Style, byteCount int) []byte {
	conversation := prompttest.NewConversation("chat/completions", style, 1)
	conversation.Extend(byteCount)
	return conversation.AppendBody(nil)
}

func listChunks(splitter *splitter, body []byte) (chunks [][]byte) {
	for _, chunk := range splitter.splitBody("caller", body) {
		chunks = append(chunks, chunk)
	}
	return chunks
}

func TestRememberedChunksChangeNoResult(t *testing.T) {
	listNames := func(splitter *splitter, caller string, body []byte) (names []digest) {
		for name := range splitter.splitBody(caller, body) {
			names = append(names, name)
		}
		return names
	}
	random, used, body := rand.New(rand.NewPCG(1, 2)), newSplitter(), generateConversation(prompttest.Prose, 100_000)
	for range 200 {
		switch index := random.IntN(len(body)); random.IntN(3) {
		case 0:
			body[index]++
		case 1:
			body = slices.Insert(body, index, 'x')
		}
		caller, prefix := []string{"a", "b"}[random.IntN(2)], body[:random.IntN(len(body))]
		if !slices.Equal(listNames(newSplitter(), caller, prefix), listNames(used, caller, prefix)) {
			t.Fatalf("the digests of %d bytes depend on earlier bodies", len(prefix))
		}
	}
	large := generateBody(1, largeChunkOffset+200_000)
	listNames(used, "a", large[50_000:])
	testutil.ExpectEqual(t, "equal digests around largeChunkOffset", true, slices.Equal(listNames(newSplitter(), "a", large), listNames(used, "a", large)))
}

func TestBoundariesSurviveRemovalOfOldestMessages(t *testing.T) {
	for _, style := range prompttest.Styles {
		body, isKnown, newByteCount := generateConversation(style, 800_000), map[string]bool{}, 0
		chunks := listChunks(newSplitter(), body)
		testutil.ExpectEqual(t, "the chunks form the body", true, slices.Equal(body, slices.Concat(chunks...)))
		testutil.ExpectInRange(t, "mean size of a chunk", 6<<10, 12<<10, len(body)/len(chunks))
		for _, chunk := range chunks {
			isKnown[string(chunk)] = true
		}
		for _, chunk := range listChunks(newSplitter(), body[30_001:]) {
			if !isKnown[string(chunk)] {
				newByteCount += len(chunk)
			}
		}
		testutil.ExpectInRange(t, "new bytes", 0, 40<<10, newByteCount)
	}
}

func BenchmarkChunk(b *testing.B) {
	body := generateConversation(prompttest.Prose, 1<<20)
	chunks, records := listChunks(newSplitter(), body), map[int]record{}
	for index, chunk := range chunks {
		records[index] = compressChunk(computeDigest("", chunk), chunk)
	}
	b.Run("recognize", func(b *testing.B) {
		b.SetBytes(int64(len(body)))
		for used := newSplitter(); b.Loop(); {
			listChunks(used, body)
		}
	})
	for name, process := range map[string]func(index int){
		"split":    func(index int) { findBoundary(chunks[index], smallChunkBits) },
		"digest":   func(index int) { computeDigest("", chunks[index]) },
		"compress": func(index int) { compressChunk(digest{}, chunks[index]) },
		"restore":  func(index int) { _, _ = appendChunk(make([]byte, 0, len(chunks[index])+64), "", records[index]) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(body)))
			for b.Loop() {
				for index := range chunks {
					process(index)
				}
			}
		})
	}
}
