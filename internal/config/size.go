package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
)

// ByteSize is a number of bytes, written as a plain number or with a unit, such as 8MiB or 1.5GB.
type ByteSize int64

// sizeUnits is ordered by the preference of String.
var sizeUnits = []struct {
	name string
	size ByteSize
}{
	{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}, {"B", 1},
	{"Ti", 1 << 40}, {"Gi", 1 << 30}, {"Mi", 1 << 20}, {"Ki", 1 << 10},
	{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"KB", 1e3}, {"", 1},
}

// String formats the size exactly, in the largest binary unit that divides it.
func (s ByteSize) String() string {
	for _, unit := range sizeUnits {
		if s != 0 && s%unit.size == 0 {
			return strconv.FormatInt(int64(s/unit.size), 10) + unit.name
		}
	}
	return "0B"
}

// MarshalText implements encoding.TextMarshaler.
func (s ByteSize) MarshalText() ([]byte, error) {
	return []byte(s.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. Units are case-insensitive.
func (s *ByteSize) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	digits := strings.TrimRightFunc(trimmed, unicode.IsLetter)
	number, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	for _, unit := range sizeUnits {
		size := number * float64(unit.size)
		if err == nil && strings.EqualFold(trimmed[len(digits):], unit.name) && math.Abs(size) < math.MaxInt64 {
			*s = ByteSize(size)
			return nil
		}
	}
	return fmt.Errorf("invalid size %q, expected a byte count or a size such as 8MiB", text)
}
