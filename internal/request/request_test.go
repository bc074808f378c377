package request

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
)

func TestIDRoundTripsInEitherLetterCase(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_123)
	id := NewID(19, now)
	for _, text := range []string{id.String(), strings.ToUpper(id.String())} {
		if parsed, ok := ParseID(text); !ok || parsed != id {
			t.Errorf("ParseID(%q): expected %s, actual %s", text, id, parsed)
		}
	}
	if id.Shard() != 19 || !id.Time().Equal(now) {
		t.Errorf("expected shard 19 and time %s, actual %d and %s", now, id.Shard(), id.Time())
	}
	for _, text := range []string{"", "req_", id.String() + "0", "key_" + id.String()[4:], id.String()[:51] + "g"} {
		if _, ok := ParseID(text); ok {
			t.Errorf("ParseID(%q): expected failure", text)
		}
	}
}

func TestIDKeepsPartitionInHighByteOfShardField(t *testing.T) {
	stored, _ := ParseID("req_01a3185c507b00ff" + strings.Repeat("0", 32))
	if stored.Partition() != 0 || stored.Shard() != 255 {
		t.Errorf("expected partition 0 and shard 255, actual %d and %d", stored.Partition(), stored.Shard())
	}
	id := NewPartitionID(254, 19, stored.Time())
	if !strings.HasPrefix(id.String(), "req_01a3185c507bfe13") || id.Partition() != 254 || id.Shard() != 19 {
		t.Errorf("expected partition 254 and shard 19, actual %d and %d in %s", id.Partition(), id.Shard(), id)
	}
}

func TestDigestKeySeparatesCallers(t *testing.T) {
	if DigestKey("ab", "c") == DigestKey("a", "bc") {
		t.Error("expected different digests for different callers")
	}
}

func TestFragmentsRoundTrip(t *testing.T) {
	expected := []Fragment{
		{Serial: 1, Attempt: 1, TokenCount: 1, Events: Output(nil).Append(TextEvent, []byte("one"))},
		{Serial: 1 << 40, Attempt: 300, TokenCount: 900, Pinned: true, Events: Output(nil).Append(ChunkEvent, make([]byte, 70_000))},
	}
	var outputs Outputs
	for _, fragment := range expected {
		outputs.Append(fragment)
	}
	if actual := slices.Collect(outputs.All()); !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %d fragments that differ from the %d encoded", len(actual), len(expected))
	}
}

func TestEntriesRoundTripAtEverySize(t *testing.T) {
	codec := EntryCodec{lastByteCount: 2 * minCompressedBytesPerSecond}
	for size, expectsCompression := range map[int]bool{0: false, 4000: false, 20_000: true, 200_000: true, 2_000_000: false} {
		expected := &Entry{Sequence: 7, Records: []*Record{{Operation: &Record_Accept{Accept: &Accept{Spec: &Spec{Body: make([]byte, size)}}}}}}
		data, err := codec.Encode(expected)
		if err != nil || (len(data) < size) != expectsCompression {
			t.Errorf("body of %d bytes: expected compression=%t, actual %d bytes and error %v", size, expectsCompression, len(data), err)
		}
		if actual, err := codec.Decode(data); err != nil || !proto.Equal(actual, expected) {
			t.Errorf("body of %d bytes: decoded another entry, with error %v", size, err)
		}
	}
}

func TestEntriesAreCompressedOnlyAtHighRate(t *testing.T) {
	const entryBytes = 20_000
	var codec EntryCodec
	entry := &Entry{Records: []*Record{{Operation: &Record_Outputs{Outputs: &Outputs{Fragments: make([]byte, entryBytes)}}}}}
	for _, entriesPerSecond := range []int64{20, 100, 20} {
		var data []byte
		for range 3 * entriesPerSecond {
			entry.Clock += 1e6 / entriesPerSecond
			data, _ = codec.Encode(entry)
		}
		if expected := entriesPerSecond == 100; (len(data) < entryBytes) != expected {
			t.Errorf("%d entries a second: expected compression=%t, actual %d bytes", entriesPerSecond, expected, len(data))
		}
	}
}

// fillExportedFields gives every exported field of the struct at pointer a non-zero value.
func fillExportedFields[T any](pointer *T) *T {
	for _, field := range reflect.ValueOf(pointer).Elem().Fields() {
		switch {
		case !field.CanSet():
		case field.CanInt():
			field.SetInt(1)
		case field.CanUint():
			field.SetUint(1)
		case field.Kind() == reflect.Bool:
			field.SetBool(true)
		case field.Kind() == reflect.String:
			field.SetString("value")
		case field.Kind() == reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		default:
			field.Set(reflect.New(field.Type().Elem()))
		}
	}
	return pointer
}

func TestShallowCopiesKeepEveryField(t *testing.T) {
	summary, spec := fillExportedFields(&Summary{}), fillExportedFields(&Spec{})
	if actual := summary.WithSpec(summary.Spec); !proto.Equal(actual, summary) {
		t.Errorf("WithSpec: expected %v, actual %v", summary, actual)
	}
	if actual := spec.WithBody(spec.Body); !proto.Equal(actual, spec) {
		t.Errorf("WithBody: expected %v, actual %v", spec, actual)
	}
}
