package simserver

import (
	"container/list"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	cacheBlockTokenCount = 16
	cacheBlockBytes      = cacheBlockTokenCount * bytesPerPromptToken
)

// prefixCache is a least-recently-used set of text blocks. A block's key is
// the hash of all text up to the end of that block.
type prefixCache struct {
	mutex         sync.Mutex
	maxBlockCount int
	blocks        map[uint64]*list.Element
	recencyList   list.List
}

func newPrefixCache(tokenCount int) *prefixCache {
	return &prefixCache{maxBlockCount: tokenCount / cacheBlockTokenCount, blocks: make(map[uint64]*list.Element)}
}

// insertText caches text and returns the byte length of its prefix that was already cached.
func (c *prefixCache) insertText(text string) (cachedByteCount int) {
	keys := make([]uint64, 0, len(text)/cacheBlockBytes)
	for digest := xxhash.New(); len(text) >= cacheBlockBytes; text = text[cacheBlockBytes:] {
		_, _ = digest.WriteString(text[:cacheBlockBytes])
		keys = append(keys, digest.Sum64())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Reverse order evicts a text from its end, so its cached blocks always form a prefix.
	for _, key := range slices.Backward(keys) {
		if element, found := c.blocks[key]; found {
			c.recencyList.MoveToFront(element)
			cachedByteCount += cacheBlockBytes
		} else {
			c.blocks[key] = c.recencyList.PushFront(key)
		}
	}
	for len(c.blocks) > c.maxBlockCount {
		delete(c.blocks, c.recencyList.Remove(c.recencyList.Back()).(uint64))
	}
	return cachedByteCount
}
