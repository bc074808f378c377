package overload

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestBudgetKeepsLastQuarterForSmallReservations(t *testing.T) {
	const mebibyte = 1 << 20
	otherBytes := int64(0)
	budget := &Budget{Limit: 4 * mebibyte, GetOtherBytes: func() int64 { return otherBytes }}
	first, second := budget.NewReservation(), budget.NewReservation()
	testutil.ExpectEqual(t, "one holder above the limit", true, first.TryResize(100*mebibyte))
	testutil.ExpectEqual(t, "a second one", false, second.TryResize(100*mebibyte))
	testutil.ExpectEqual(t, "large, up to three quarters", true, second.TryResize(mebibyte))
	testutil.ExpectEqual(t, "large, beyond", false, second.TryResize(mebibyte+1))
	small := budget.NewReservation()
	testutil.ExpectEqual(t, "small", true, small.TryResize(SmallBytes))
	small.Release()
	otherBytes = mebibyte
	testutil.ExpectEqual(t, "small in a full budget", false, small.TryResize(1))
	testutil.ExpectEqual(t, "shrinking in a full budget", true, second.TryResize(mebibyte/2))
	first.Release()
	second.Release()
	testutil.ExpectEqual(t, "reserved bytes", 0, budget.GetReservedBytes())
}
