package admin

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// FormatDuration formats milliseconds with at most three significant digits and one decimal, as the dashboard does.
func FormatDuration(milliseconds float64) string {
	value, unit := milliseconds, "ms"
	switch {
	case milliseconds >= 120_000:
		value, unit = milliseconds/60_000, "min"
	case milliseconds >= 999.5:
		value, unit = milliseconds/1000, "s"
	}
	if value >= 100 {
		value = math.Round(value)
	}
	return strconv.FormatFloat(math.Round(10*value)/10, 'f', -1, 64) + " " + unit
}

func formatCount[Number int | int64 | uint32 | uint64 | float64](count Number) string {
	digits := strconv.FormatFloat(float64(count), 'f', 0, 64)
	for index := len(digits) - 3; index > 0; index -= 3 {
		digits = digits[:index] + "," + digits[index:]
	}
	return digits
}

func formatQuantity[Number int | int64 | uint32 | uint64](count Number, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return formatCount(count) + " " + noun + "s"
}

// computeShare returns 0 if total is 0.
func computeShare[Number int | uint64 | float64](part, total Number) float64 {
	if total == 0 {
		return 0
	}
	return float64(part) / float64(total)
}

func formatPercent(share float64) string { return fmt.Sprintf("%.0f%%", 100*share) }

// formatNames joins the first names and counts the others.
func formatNames(names []string) string {
	const maxCount = 3
	if len(names) <= maxCount {
		return strings.Join(names, ", ")
	}
	return strings.Join(names[:maxCount], ", ") + " and " + formatCount(len(names)-maxCount) + " more"
}

func formatServerURL(url string) string {
	return strings.TrimPrefix(strings.TrimPrefix(url, "http://"), "https://")
}
