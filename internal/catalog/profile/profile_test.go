package profile

import (
	"encoding/json"
	"reflect"
	"testing"
)

var example = Profile{
	Engine: EngineVLLM, Model: "qwen", ContextLength: 8192, CacheIsolation: IsolationSalt, ContinuesText: true,
	ReasoningEncoding: EncodingField,
}

// Stored requests name their profile by ID, and stored catalogs hold its JSON.
func TestIDAndJSONAreStable(t *testing.T) {
	if expected, actual := "c4256c048d924581", example.ComputeID().String(); actual != expected {
		t.Errorf("ComputeID: expected %s, actual %s", expected, actual)
	}
	const stored = `{"engine":"vllm","model":"qwen","context_length":8192,"cache_isolation":"cache_salt",` +
		`"continues_text":true,"reasoning_encoding":"field"}`
	var decoded Profile
	if err := json.Unmarshal([]byte(stored), &decoded); err != nil || decoded != example {
		t.Errorf("Unmarshal: expected %+v, actual %+v with error %v", example, decoded, err)
	}
}

func TestEveryFieldChangesID(t *testing.T) {
	fieldNames := map[ID]string{0: "the zero Profile"}
	for field := range reflect.TypeFor[Profile]().Fields() {
		var changed Profile
		switch value := reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index); value.Kind() {
		case reflect.String:
			value.SetString("1")
		case reflect.Int:
			value.SetInt(1)
		case reflect.Bool:
			value.SetBool(true)
		default:
			t.Fatalf("field %s: expected a string, an int or a bool, actual %s", field.Name, value.Kind())
		}
		if other, exists := fieldNames[changed.ComputeID()]; exists {
			t.Errorf("field %s: expected an ID of its own, actual that of %s", field.Name, other)
		}
		fieldNames[changed.ComputeID()] = field.Name
	}
}

func TestReportedTextCannotImitateAnotherField(t *testing.T) {
	imitation, original := Profile{Model: "a\nrevision=1:b"}, Profile{Model: "a", Revision: "b"}
	if imitation.ComputeID() == original.ComputeID() {
		t.Errorf("expected different IDs for %+v and %+v", imitation, original)
	}
}

func TestZeroProfilePermitsNothing(t *testing.T) {
	var zero Profile
	if zero.ComputeID() != 0 || zero.ContinuesReasoning() || zero.IsolatesCallers() || zero.Engine.IsRecognized() {
		t.Errorf("expected ID 0 and no capability, actual ID %s", zero.ComputeID())
	}
}

func TestSameTextIgnoresCapabilities(t *testing.T) {
	uncut, revised := example, example
	uncut.ContinuesText, uncut.CacheIsolation, revised.Revision = false, IsolationNone, "v2"
	if !example.HasSameText(uncut) || example.HasSameText(revised) {
		t.Errorf("HasSameText of %+v: expected true for %+v, and false for %+v", example, uncut, revised)
	}
}

func TestIdentityMatchesUnlessAValueDiffers(t *testing.T) {
	first := Identity{Model: "qwen", Instance: "1"}
	for other, expected := range map[Identity]bool{
		first: true, {Model: "qwen"}: true, {Model: "qwen", Instance: "2"}: false, {Model: "other"}: false,
	} {
		if first.Matches(other) != expected || other.Matches(first) != expected {
			t.Errorf("Matches of %+v and %+v: expected %t", first, other, expected)
		}
	}
	const expectedFingerprint = "ac087263c9e35c14"
	if actual := first.ComputeFingerprint(); actual != expectedFingerprint {
		t.Errorf("ComputeFingerprint: expected %s, actual %s", expectedFingerprint, actual)
	}
}
