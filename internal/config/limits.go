package config

import (
	"cmp"
	"time"

	"lengthwise/internal/base/overload"
)

// Retention sets how long a request is remembered after it ends.
type Retention struct {
	Results time.Duration `yaml:"results,omitempty"`
	Keys    time.Duration `yaml:"keys,omitempty"`
}

// Limits bounds the resources of one replica.
type Limits struct {
	MaxBodyBytes     ByteSize `yaml:"max_body_bytes,omitempty"`
	MaxOutputBytes   ByteSize `yaml:"max_output_bytes,omitempty"`
	MaxConnections   int      `yaml:"max_connections,omitempty"`
	MaxBufferedBytes ByteSize `yaml:"max_buffered_bytes,omitempty"`
	MaxLiveBytes     ByteSize `yaml:"max_live_bytes,omitempty"`
	MaxReaderBytes   ByteSize `yaml:"max_reader_bytes,omitempty"`
	MinFreeDisk      ByteSize `yaml:"min_free_disk,omitempty"`
}

func newDefaultRetention() Retention {
	return Retention{Results: time.Hour, Keys: 24 * time.Hour}
}

// newDefaultLimits fits an image of 20 MiB in Base64, and 128,000 tokens with 20 top_logprobs each.
func newDefaultLimits() Limits {
	return Limits{MaxBodyBytes: 32 << 20, MaxOutputBytes: 256 << 20}
}

// ComputeMemoryBound returns the memory in bytes that docs/sizing.md asks for, without the client connections.
func (limits Limits) ComputeMemoryBound() int64 {
	const otherBytes = 512 << 20
	bufferedBytes := max(cmp.Or(limits.MaxBufferedBytes, overload.DefaultBufferedBytes), 2*limits.MaxBodyBytes)
	liveBytes := cmp.Or(limits.MaxLiveBytes, overload.DefaultLiveBytes)
	readerBytes := cmp.Or(limits.MaxReaderBytes, overload.DefaultReaderBytes)
	return 2 * int64(liveBytes+readerBytes+2*bufferedBytes+otherBytes)
}
