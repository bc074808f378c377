package fingerprint

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"math/rand/v2"
	"strings"
	"testing"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
)

func computeFingerprint(t *testing.T, domain string, body []byte) []byte {
	document, err := openai.ValidateJSON(body)
	testutil.RequireNoError(t, err)
	return Compute(domain, document.Root)
}

// The expected digest comes from the implementation of release 0.4.
func TestFingerprintsEqualThoseOfEarlierReleases(t *testing.T) {
	random, digest := rand.New(rand.NewPCG(1, 1)), sha256.New()
	for range 2000 {
		digest.Write(computeFingerprint(t, "CHAT", prompttest.GenerateObject(random)))
	}
	testutil.ExpectEqual(t, "digest of the fingerprints", "4d123128de382144fa10d48c1805cbc2", hex.EncodeToString(digest.Sum(nil)[:Size]))
}

func TestComputeComparesMeaning(t *testing.T) {
	longText, longArray := strings.Repeat("é", 3*blockBytes), strings.Repeat("1,", 3*blockBytes)
	testCases := []struct {
		name, left, right string
		expectedEqual     bool
	}{
		{"whitespace and key order", `{"a":1,"b":[true,{"c":null,"d":""}]}`, "{ \"b\" : [ true ,\r\n{\"d\":\"\",\"c\":null } ], \"a\":1\t}", true},
		{"escapes", `"é😀/\n\""`, `"\u00E9\ud83d\ude00\/\u000a\u0022"`, true},
		{"escapes across blocks", `"` + longText + `"`, `"` + strings.ReplaceAll(longText, "é", `\u00e9`) + `"`, true},
		{"number spelling", `[1,0.5,100]`, `[1.0,5e-1,1E2]`, true},
		{"large integers", `9007199254740993`, `9007199254740992`, false},
		{"array order", `[1,2]`, `[2,1]`, false},
		{"number boundaries", `[1,23]`, `[12,3]`, false},
		{"string boundaries", `["a","b"]`, `["a\"\"b"]`, false},
		{"nesting", `[[1],2]`, `[[1,2]]`, false},
		{"types", `"1"`, `1`, false},
		{"whitespace in text", `"a b"`, `"a  b"`, false},
		{"swapped values", `{"a":1,"b":2}`, `{"a":2,"b":1}`, false},
		{"duplicate key order", `{"a":1,"a":2}`, `{"a":2,"a":1}`, false},
		{"lone surrogates", `"\ud800"`, `"\ud801"`, false},
		{"start of long text", `"a` + longText + `"`, `"b` + longText + `"`, false},
		{"start of long array", `[2,` + longArray + `0]`, `[3,` + longArray + `0]`, false},
	}
	for _, testCase := range testCases {
		left, right := computeFingerprint(t, "", []byte(`{"v":`+testCase.left+`}`)), computeFingerprint(t, "", []byte(`{"v":`+testCase.right+`}`))
		if actual := bytes.Equal(left, right); actual != testCase.expectedEqual {
			t.Errorf("%s: expected equality %t, actual %t", testCase.name, testCase.expectedEqual, actual)
		}
	}
	if bytes.Equal(computeFingerprint(t, "a", []byte("{}")), computeFingerprint(t, "b", []byte("{}"))) {
		t.Error("expected different fingerprints in different domains")
	}
}

func FuzzComputeIgnoresFormatting(f *testing.F) {
	f.Add([]byte(`{"b":[1.50,-0,1e999,"<\\\"\ud83d\u0041"],"a":{"":false}}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		document, err := openai.ValidateJSON(body)
		if err != nil {
			return
		}
		body = document.Body
		var indented, escaped bytes.Buffer
		if err := json.Indent(&indented, body, "", "\t"); err != nil {
			t.Fatal(err)
		}
		json.HTMLEscape(&escaped, indented.Bytes())
		if !bytes.Equal(computeFingerprint(t, "", body), computeFingerprint(t, "", escaped.Bytes())) {
			t.Errorf("expected equal fingerprints for %s and %s", body, &escaped)
		}
	})
}
