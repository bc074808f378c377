package runtimetuning

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestMemoryLimitYieldsOnlyToLiveData(t *testing.T) {
	const bound = 4 << 30
	testutil.ExpectEqual(t, "limit with full budgets", 3584<<20, computeMemoryLimit(bound, bound/2))
	testutil.ExpectInRange(t, "limit with 8 GiB in use", 10<<30, 11<<30, computeMemoryLimit(bound, 8<<30))
}
