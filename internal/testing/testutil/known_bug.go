package testutil

import (
	"regexp"
	"testing"
)

// ExpectKnownBug marks a test as expected to fail. violation is the result of the test's check for the correct
// behavior. The test passes while its message matches the regular expression expectedMessage. It fails once the bug is
// gone, and on any other violation, so that a known bug hides no new one.
func ExpectKnownBug(t testing.TB, expectedMessage string, violation error) {
	t.Helper()
	switch {
	case violation == nil:
		t.Errorf("%s no longer shows its bug: assert the behavior directly, and remove its row from docs/known-issues.md",
			t.Name())
	case !regexp.MustCompile(expectedMessage).MatchString(violation.Error()):
		t.Errorf("expected a known bug that matches %q, actual violation: %v", expectedMessage, violation)
	default:
		t.Logf("expected failure: %v", violation)
	}
}
