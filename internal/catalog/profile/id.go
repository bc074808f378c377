package profile

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// ID is the digest of a Profile. It is stored in the log, so it is the same in every release. 0 means no profile.
type ID uint64

// String returns 16 hexadecimal digits.
func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ComputeID returns 0 only for the zero Profile. The digest covers the JSON name and the value of each non-zero
// field, sorted by name, so adding or moving a field changes no existing ID. It is too slow for a per-request path.
func (profile Profile) ComputeID() ID {
	var entries []string
	for field, value := range reflect.ValueOf(profile).Fields() {
		if !value.IsZero() {
			name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
			text := fmt.Sprint(value.Interface())
			entries = append(entries, fmt.Sprintf("%s=%d:%s", name, len(text), text))
		}
	}
	if len(entries) == 0 {
		return 0
	}
	slices.Sort(entries)
	digest := sha256.Sum256([]byte(strings.Join(entries, "\n")))
	return max(1, ID(binary.BigEndian.Uint64(digest[:])))
}
