package simserver

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"

	"github.com/tidwall/gjson"
)

// parseCacheSalt reads the engine's own field for separating caches. A plain server has none.
func (j *job) parseCacheSalt(fields requestFields, engine string) error {
	switch {
	case engine == EngineVLLM, engine == EngineSGLang:
		salt := fields["cache_salt"]
		if j.cacheSalt = salt.Str; salt.Type != gjson.Null && salt.Type != gjson.String {
			return fmt.Errorf("cache_salt=%.40s, expected a string", salt.Raw)
		}
	case engine == EngineLlamaCpp && fields["cache_prompt"].Type == gjson.False:
		j.cacheSalt = rand.Text()
	}
	return nil
}

// buildCacheKey returns a text of the input's length, which starts like another only if their salts are equal.
func (j *job) buildCacheKey() string {
	if j.cacheSalt == "" {
		return j.input
	}
	key, mask := []byte(j.input), sha256.Sum256([]byte(j.cacheSalt))
	for index := range min(len(key), len(mask)) {
		key[index] ^= mask[index]
	}
	return string(key)
}
