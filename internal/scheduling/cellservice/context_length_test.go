package cellservice

import (
	"testing"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
)

func TestMissingContextLengthOfOlderCellIsPending(t *testing.T) {
	layout := newPoolLayout(cell.Pool{Servers: []cell.Server{{URL: "short"}, {URL: "unknown"}}}, 2)
	service := &Service{pools: map[string]*poolLayout{"model": layout}}
	pool := &sessionPool{session: &Session{service: service}, model: "model"}
	health := &HealthReport{ContextLengths: map[string]uint32{"short": 400}}
	pool.links = []*cellLink{{pool: pool, health: health, contextLength: 400}}
	testutil.ExpectEqual(t, "IsPending without the field", true, pool.compareContext("short").IsPending)
	health.HasPendingContextLength = new(false)
	testutil.ExpectEqual(t, "IsPending after the cell's wait", false, pool.compareContext("short").IsPending)
}
