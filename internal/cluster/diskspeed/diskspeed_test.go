package diskspeed

import (
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func (monitor *Monitor) runSync(duration time.Duration) {
	defer monitor.endSync(monitor.beginSync())
	time.Sleep(duration)
}

func TestDiskIsSlowUntilFastSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		monitor.runSync(1500 * time.Millisecond)
		time.Sleep(time.Minute)
		testutil.RequireNoError(t, monitor.Check())
		monitor.runSync(700 * time.Millisecond)
		testutil.ExpectErrorContains(t, monitor.Check(), "a sync takes 700ms")
		monitor.runSync(time.Millisecond)
		testutil.RequireNoError(t, monitor.Check())
	})
}

func TestUnfinishedSyncCountsOnlyWithoutFastOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor Monitor
		monitor.beginSync()
		for range 10 {
			time.Sleep(time.Second)
			testutil.RequireNoError(t, monitor.Check())
			monitor.runSync(time.Millisecond)
		}
		time.Sleep(3 * time.Second)
		testutil.ExpectErrorContains(t, monitor.Check(), "a sync takes 3s")
	})
}
