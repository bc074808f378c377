package scheduler

import "testing"

func TestParsePolicy(t *testing.T) {
	for name, expected := range map[string]Policy{"": PolicyGittins, "FCFS": PolicyFCFS, "oracle": ""} {
		if actual, err := ParsePolicy(name); actual != expected || (err != nil) != (expected == "") {
			t.Errorf("ParsePolicy(%q): expected %q, actual %q with error %v", name, expected, actual, err)
		}
	}
}
