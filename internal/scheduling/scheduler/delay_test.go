package scheduler

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestOnlyLongDelayMovesJobAwayFromHome(t *testing.T) {
	for _, testCase := range []struct {
		name, otherHome, expected string
		delay                     time.Duration
	}{
		{"short delay with another home server", "gw1", "other", 400 * time.Millisecond},
		{"short delay without one", "gw2", "delayed", 400 * time.Millisecond},
		{"long delay without one", "gw2", "other", 600 * time.Millisecond},
	} {
		scheduler := New(Options{}, time.Unix(1000, 0))
		for _, server := range [][2]string{{"delayed", "gw1"}, {"other", testCase.otherHome}} {
			scheduler.SetServer(server[0], 4)
			scheduler.SetPlacement(server[0], Placement{Home: server[1]})
		}
		scheduler.SetDelay("delayed", testCase.delay)
		actual, _ := scheduler.TakeSpareServer("gw1")
		testutil.ExpectEqual(t, testCase.name, testCase.expected, actual)
	}
}
