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
	// Responses replaces Results for a stored Response, within Limits.MaxStoredResponseBytes.
	Responses time.Duration `yaml:"responses,omitempty"`
	// Files applies to the files and the ended batches of the Batch API.
	Files time.Duration `yaml:"files,omitempty"`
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
	// MaxStoredFileBytes bounds the files of the Batch API.
	MaxStoredFileBytes ByteSize `yaml:"max_stored_file_bytes,omitempty"`
	// MaxStoredResponseBytes is the size at which new Responses are kept only for Retention.Results.
	MaxStoredResponseBytes ByteSize `yaml:"max_stored_response_bytes,omitempty"`
}

func newDefaultRetention() Retention {
	return Retention{Results: time.Hour, Keys: 24 * time.Hour, Responses: 24 * time.Hour, Files: 30 * 24 * time.Hour}
}

// newDefaultLimits fits an image of 20 MiB in Base64, and 128,000 tokens with 20 top_logprobs each.
func newDefaultLimits() Limits {
	return Limits{MaxBodyBytes: 32 << 20, MaxOutputBytes: 256 << 20, MaxStoredFileBytes: 8 << 30, MaxStoredResponseBytes: 8 << 30}
}

// ComputeMemoryBound returns the memory in bytes that docs/sizing.md asks for, without the client connections.
func (limits Limits) ComputeMemoryBound() int64 {
	const otherBytes = 512 << 20
	bufferedBytes := max(cmp.Or(limits.MaxBufferedBytes, overload.DefaultBufferedBytes), 2*limits.MaxBodyBytes)
	liveBytes := cmp.Or(limits.MaxLiveBytes, overload.DefaultLiveBytes)
	readerBytes := cmp.Or(limits.MaxReaderBytes, overload.DefaultReaderBytes)
	return 2 * int64(liveBytes+readerBytes+2*bufferedBytes+otherBytes)
}
