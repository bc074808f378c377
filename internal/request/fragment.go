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
		for offset := 0; offset < len(outputs.Fragments); {
			var fragment Fragment
			if offset = outputs.DecodeFragment(offset, &fragment); !yield(fragment) {
				return
			}
		}
	}
}

// DecodeFragment fills fragment from the given offset of Fragments, and returns the offset of the next one.
func (outputs *Outputs) DecodeFragment(offset int, fragment *Fragment) int {
	encoded := outputs.Fragments
	serial, offset := decodeVarint(encoded, offset)
	attempt, offset := decodeVarint(encoded, offset)
	taggedTokenCount, offset := decodeVarint(encoded, offset)
	byteCount, offset := decodeVarint(encoded, offset)
	fragment.Serial, fragment.Attempt = serial, uint32(attempt)
	fragment.TokenCount, fragment.Pinned = int(taggedTokenCount>>1), taggedTokenCount&1 != 0
	fragment.Events = encoded[offset : offset+int(byteCount)]
	return offset + int(byteCount)
}

// decodeVarint is binary.Uvarint without its checks, which makes it small enough to be inlined.
func decodeVarint(encoded []byte, offset int) (value uint64, nextOffset int) {
	for shift := 0; ; shift += 7 {
		group := encoded[offset]
		value |= uint64(group&0x7f) << (shift & 63)
		if offset++; group < 0x80 {
			return value, offset
		}
	}
}
