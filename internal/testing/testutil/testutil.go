// Package testutil holds the assertions that the tests of several packages share.
// After a failure, an Expect function lets the test continue, and the others end it.
package testutil

import (
	"cmp"
	"strings"
	"testing"
	"time"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

// RequireNoError ends the test unless err is nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ExpectErrorContains checks that the message of err contains expected.
func ExpectErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("expected an error containing %q, actual %v", expected, err)
	}
}

// ExpectEqual checks that the value described by name equals expected.
func ExpectEqual[Value comparable](t testing.TB, name string, expected, actual Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

// ExpectInRange checks that actual is between minimum and maximum, inclusive. NaN is in no range.
func ExpectInRange[Value cmp.Ordered](t testing.TB, name string, minimum, maximum, actual Value) {
	t.Helper()
	if isInRange := actual >= minimum && actual <= maximum; !isInRange {
		t.Errorf("%s: expected %v to %v, actual %v", name, minimum, maximum, actual)
	}
}

// WaitUntil polls condition, and ends the test unless it holds within waitTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %s while waiting until %s", waitTimeout, description)
		}
	}
}
