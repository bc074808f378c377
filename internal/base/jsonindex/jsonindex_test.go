package jsonindex

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"unsafe"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/prompttest"
	"lengthwise/internal/testing/testutil"
)

const testMaxDepth = 8

// requireEqualTrees compares actual and all its descendants with what gjson reads.
func requireEqualTrees(t *testing.T, expected gjson.Result, actual Value) {
	expected.Index = 0
	if result := actual.BuildResult(); !reflect.DeepEqual(expected, result) {
		t.Fatalf("expected %#v, actual %#v", expected, result)
	}
	var children []Value
	for key, child := range actual.VisitChildren {
		if key.Raw != "" {
			children = append(children, key)
		}
		children = append(children, child)
	}
	var expectedChildren []gjson.Result
	for key, child := range expected.ForEach {
		if expected.IsObject() {
			expectedChildren = append(expectedChildren, key)
		}
		if expected.Type == gjson.JSON {
			expectedChildren = append(expectedChildren, child)
		}
	}
	if len(children) != len(expectedChildren) {
		t.Fatalf("%s: expected %d keys and children, actual %d", expected.Raw, len(expectedChildren), len(children))
	}
	for index, child := range children {
		requireEqualTrees(t, expectedChildren[index], child)
	}
}

func requireAgreement(t *testing.T, source string) {
	root, isValid := Parse(source, testMaxDepth)
	if expected := json.Valid([]byte(source)) && !ExceedsDepth(source, testMaxDepth); isValid != expected {
		t.Fatalf("%q: expected validity %t, actual %t", source, expected, isValid)
	}
	if isValid {
		expected := gjson.Parse(strings.Trim(source, " \t\r\n"))
		requireEqualTrees(t, expected, root)
		requireEqualTrees(t, expected, View(source))
	} else {
		View(source).GetMember("absent") // It must neither panic nor loop.
	}
}

func TestParseAgreesWithOtherParsers(t *testing.T) {
	const insertedBytes = "\"\\{}[],:u0-+.eE \t\x00\x1f\x7f\x80\xa2\xdc"
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		source := string(prompttest.GenerateObject(random))
		requireAgreement(t, source)
		for range 30000 / (len(source) + 300) {
			index, inserted := random.IntN(len(source)), insertedBytes[random.IntN(len(insertedBytes)):][:1]
			requireAgreement(t, source[:index]+inserted+source[index+random.IntN(2):])
			requireAgreement(t, source[:index]+source[index+1:])
			requireAgreement(t, source[:index])
		}
	}
}

func TestDepthLimitIsInclusive(t *testing.T) {
	for depth, expected := range map[int]bool{testMaxDepth: true, testMaxDepth + 1: false} {
		_, isValid := Parse(strings.Repeat("[", depth)+strings.Repeat("]", depth), testMaxDepth)
		testutil.ExpectEqual(t, "validity", expected, isValid)
	}
}

func TestIndexOfDeeplyNestedValuesIsBounded(t *testing.T) {
	element := `[[[[[["` + strings.Repeat("a", minIndexedBytes) + `\n"]]]]]],`
	source := "[" + strings.Repeat(element, 1000) + "0]"
	requireAgreement(t, source)
	root, _ := Parse(source, testMaxDepth)
	testutil.ExpectInRange(t, "index size", 1, len(source)/2+100, len(root.document.nodes)*int(unsafe.Sizeof(node{})))
}

func TestGetMemberReturnsFirstMatchOfDecodedName(t *testing.T) {
	root := View(`{"x":{"a":0},"ab":"\"a\":3","\u0061":1,"a":2}`)
	testutil.ExpectEqual(t, "member a", "1", root.GetMember("a").Raw)
	testutil.ExpectEqual(t, "member of a string", "", root.GetMember("ab").GetMember("a").Raw)
}

func FuzzParse(f *testing.F) {
	f.Add(`{"a":[1.5e3,true,null,"` + strings.Repeat(`\ud83d\ude00\n\"`, 4) + `\ud800"],"":{}}`)
	f.Fuzz(requireAgreement)
}
