package request

import (
	"encoding/binary"
	"iter"
)

// Fragment is the output that one read from a server adds to one request.
// Every replica decodes one per token, so its encoding needs no allocation.
type Fragment struct {
	Serial     uint64
	Attempt    uint32
	TokenCount int
	// Pinned reports that the request cannot be continued after these events.
	Pinned bool
	Events Output
}

// Append adds fragment to the record.
func (outputs *Outputs) Append(fragment Fragment) {
	taggedTokenCount := uint64(fragment.TokenCount) << 1
	if fragment.Pinned {
		taggedTokenCount |= 1
	}
	encoded := outputs.Fragments
	for _, field := range [...]uint64{fragment.Serial, uint64(fragment.Attempt), taggedTokenCount, uint64(len(fragment.Events))} {
		encoded = binary.AppendUvarint(encoded, field)
	}
	encoded = append(encoded, fragment.Events...)
	outputs.Fragments = encoded
}

// All iterates over the record's fragments in order. Their events alias the record.
func (outputs *Outputs) All() iter.Seq[Fragment] {
	return func(yield func(Fragment) bool) {
		remainder := outputs.Fragments
		readField := func() uint64 {
			value, size := binary.Uvarint(remainder)
			remainder = remainder[size:]
			return value
		}
		for len(remainder) > 0 {
			serial, attempt, taggedTokenCount, byteCount := readField(), readField(), readField(), readField()
			fragment := Fragment{
				Serial:     serial,
				Attempt:    uint32(attempt),
				TokenCount: int(taggedTokenCount >> 1),
				Pinned:     taggedTokenCount&1 != 0,
				Events:     remainder[:byteCount],
			}
			remainder = remainder[byteCount:]
			if !yield(fragment) {
				return
			}
		}
	}
}
