package bodystore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"hash/maphash"
	"iter"
	"sync"
)

const (
	// openingBytes is the part of a chunk by which the splitter finds its candidate.
	openingBytes = 64
	// maxGenerationCount lets the splitter remember 0.5 to 1 GB of chunks, in about 10 MB.
	maxGenerationCount = 1 << 16
)

// splitter cuts bodies into chunks and names them. It remembers the size and the digest of recent chunks, and
// recognizes one by its GMAC, which is ten times as fast as finding its boundary and its digest again. The GMAC's key
// and results never leave the process, so nobody can construct a collision. It is safe for concurrent use.
type splitter struct {
	authenticator cipher.AEAD
	seed          maphash.Seed

	mutex sync.Mutex
	// A full recent becomes older, and a chunk that is used again returns to recent.
	recent, older map[chunkOpening]recentChunk
}

type chunkOpening struct {
	scope digest
	hash  uint64
}

type recentChunk struct {
	name digest
	tag  chunkTag
	size int
}

type chunkTag [16]byte

func newSplitter() *splitter {
	key := make([]byte, aes.BlockSize)
	_, _ = rand.Read(key) // None of these three calls can fail.
	block, _ := aes.NewCipher(key)
	authenticator, _ := cipher.NewGCM(block)
	return &splitter{authenticator: authenticator, seed: maphash.MakeSeed(), recent: map[chunkOpening]recentChunk{}}
}

// splitBody iterates over the chunks of caller's body, with their digests.
func (splitter *splitter) splitBody(caller string, body []byte) iter.Seq2[digest, []byte] {
	return func(yield func(digest, []byte) bool) {
		scope, buffer, nonce := computeDigest(caller, nil), new(chunkTag), make([]byte, splitter.authenticator.NonceSize())
		computeTag := func(chunk []byte) chunkTag {
			return chunkTag(splitter.authenticator.Seal(buffer[:0], nonce, nil, chunk))
		}
		for offset := 0; offset < len(body); {
			bits, remainder := smallChunkBits, body[offset:]
			if offset >= largeChunkOffset {
				bits = largeChunkBits
			}
			opening := chunkOpening{scope, maphash.Bytes(splitter.seed, remainder[:min(len(remainder), openingBytes)]) + uint64(bits)}
			chunk, isFound := splitter.findChunk(opening)
			if !isFound || chunk.size > len(remainder) || computeTag(remainder[:chunk.size]) != chunk.tag {
				chunk.size = findBoundary(remainder[:min(len(remainder), maxChunkFactor<<bits)], bits)
				if chunk.name = computeDigest(caller, remainder[:chunk.size]); chunk.size < len(remainder) { // A body's end is no boundary.
					chunk.tag = computeTag(remainder[:chunk.size])
					splitter.addChunk(opening, chunk)
				}
			}
			if offset += chunk.size; !yield(chunk.name, remainder[:chunk.size]) {
				return
			}
		}
	}
}

func (splitter *splitter) findChunk(opening chunkOpening) (chunk recentChunk, isFound bool) {
	splitter.mutex.Lock()
	defer splitter.mutex.Unlock()
	if chunk, isFound = splitter.recent[opening]; !isFound {
		if chunk, isFound = splitter.older[opening]; isFound {
			splitter.addChunkLocked(opening, chunk)
		}
	}
	return chunk, isFound
}

func (splitter *splitter) addChunk(opening chunkOpening, chunk recentChunk) {
	splitter.mutex.Lock()
	defer splitter.mutex.Unlock()
	splitter.addChunkLocked(opening, chunk)
}

func (splitter *splitter) addChunkLocked(opening chunkOpening, chunk recentChunk) {
	if len(splitter.recent) >= maxGenerationCount {
		splitter.older, splitter.recent = splitter.recent, map[chunkOpening]recentChunk{}
	}
	splitter.recent[opening] = chunk
}
