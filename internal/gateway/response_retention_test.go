package gateway

import (
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
)

func TestResponseRetentionFollowsBudget(t *testing.T) {
	configured := config.Retention{Results: time.Hour, Responses: 25 * time.Hour}
	for usedBytes, expectedHours := range map[int64]float64{0: 25, 500: 25, 750: 13, 1000: 1, 5000: 1} {
		actual := computeResponseRetention(configured, usedBytes, 1000)
		testutil.ExpectEqual(t, fmt.Sprint("hours with usedBytes=", usedBytes), expectedHours, actual.Hours())
	}
	configured.Responses = time.Minute
	testutil.ExpectEqual(t, "retention below that of results", time.Minute, computeResponseRetention(configured, 5000, 1000))
}
