package prompttest

import (
	"math/rand/v2"
	"strings"
)

var (
	randomLiterals = strings.Fields("true false null 0 -0 7 -12 1.0 1.50 5e-1 1E2 1e+999 9007199254740993 9007199254740993.0")
	randomPieces   = []string{
		"a", "text ", "é", "語", "😀", "{", "]", ",", ":", `\"`, `\\`, `\\\"`, `\/`, `\b\f`, `\n`, `\r\t`, `\u0041`, `\u00E9`,
		`\u8a9e`, `\u0000`, `\ud83d\ude00`, `\uFFFD`, "a longer run without any escape sequence", `\ud800`, `\udc00`,
	}
	randomSpaces = []string{"", "", "", " ", "\r\n\t"}
)

// GenerateObject returns a JSON object with every kind of token and escape sequence, duplicate keys, and values of up
// to several kilobytes.
func GenerateObject(random *rand.Rand) []byte { return appendContainer(nil, random, 4, "{}") }

func selectItem(random *rand.Rand, items []string) string { return items[random.IntN(len(items))] }

func appendContainer(data []byte, random *rand.Rand, depth int, brackets string) []byte {
	data = append(append(data, brackets[0]), selectItem(random, randomSpaces)...)
	for index := range random.IntN(7) {
		if index > 0 {
			data = append(data, ',')
		}
		if brackets == "{}" {
			data = append(append(appendString(data, random, 4), selectItem(random, randomSpaces)...), ':')
		}
		switch data = append(data, selectItem(random, randomSpaces)...); random.IntN(2 + min(depth, 2)) {
		case 0:
			data = append(data, selectItem(random, randomLiterals)...)
		case 1:
			data = appendString(data, random, 12)
		case 2:
			data = appendContainer(data, random, depth-1, "[]")
		default:
			data = appendContainer(data, random, depth-1, "{}")
		}
		data = append(data, selectItem(random, randomSpaces)...)
	}
	return append(data, brackets[1])
}

// appendString appends up to 2^maxExponent pieces. Only some strings have the later kinds.
func appendString(data []byte, random *rand.Rand, maxExponent int) []byte {
	data = append(data, '"')
	pieces := randomPieces[:1+random.IntN(len(randomPieces))]
	for range random.IntN(1 << random.IntN(maxExponent+1)) {
		data = append(data, selectItem(random, pieces)...)
	}
	return append(data, '"')
}
