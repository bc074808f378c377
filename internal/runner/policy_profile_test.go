package runner

import (
	"testing"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/testing/testutil"
)

func TestStartsKeepTheirOwnProfiles(t *testing.T) {
	var first, second Start
	first.SetProfile(profile.Profile{Revision: "a"})
	second.SetProfile(profile.Profile{Revision: "b"})
	received := Start{Profile: []byte(`{"revision":"c"}`)}
	for range 2 {
		testutil.ExpectEqual(t, "first revision", "a", first.DecodeProfile().Revision)
		testutil.ExpectEqual(t, "second revision", "b", second.DecodeProfile().Revision)
	}
	testutil.ExpectEqual(t, "received revision", "c", received.DecodeProfile().Revision)
	copy(received.Profile, `{"revision":"d"}`) // A connection uses its buffer again.
	testutil.ExpectEqual(t, "revision in the same buffer", "d", received.DecodeProfile().Revision)
}
