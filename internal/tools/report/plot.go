package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

// The drawing area of a plot, in SVG units. report.html.tmpl uses the same bounds.
const (
	plotLeft, plotRight = 60.0, 545.0
	plotTop, plotBottom = 12.0, 210.0
	// minLogValue is the lower end of a logarithmic axis. Smaller values, zero included, are drawn there.
	minLogValue = 1e-4
)

// plot is one line chart over time.
type plot struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	WarmUpWidth    float64
}

// HasInfiniteValues reports whether the legend needs the mark of an infinite value.
func (plot plot) HasInfiniteValues() bool {
	return slices.ContainsFunc(plot.Lines, func(line line) bool { return len(line.InfiniteXs) > 0 })
}

type line struct {
	// RunIndex selects the color.
	RunIndex int
	Path     string
	// InfiniteXs marks the intervals whose value is infinite.
	InfiniteXs []float64
}

type tick struct {
	Position float64
	Label    string
}

type dataPoint struct{ seconds, value float64 }

// axis maps values to SVG coordinates.
type axis struct {
	maxValue, start, end float64
	logarithmic          bool
	tickValues           []float64
}

func buildLinearAxis(maxValue, start, end float64) axis {
	if maxValue <= 0 {
		maxValue = 1
	}
	magnitude := math.Pow(10, math.Floor(math.Log10(maxValue/6)))
	step := 10 * magnitude
	for _, factor := range []float64{5, 2, 1} {
		if maxValue/(factor*magnitude) <= 6 {
			step = factor * magnitude
		}
	}
	stepCount := math.Ceil(maxValue/step - 1e-6)
	result := axis{maxValue: stepCount * step, start: start, end: end}
	for index := range int(stepCount) + 1 {
		result.tickValues = append(result.tickValues, float64(index)*step)
	}
	return result
}

func buildLogarithmicAxis(maxValue, start, end float64) axis {
	result := axis{maxValue: minLogValue, start: start, end: end, logarithmic: true, tickValues: []float64{minLogValue}}
	for result.maxValue < maxValue || len(result.tickValues) < 3 {
		result.maxValue *= 10
		result.tickValues = append(result.tickValues, result.maxValue)
	}
	return result
}

func (axis axis) computePosition(value float64) float64 {
	fraction := value / axis.maxValue
	if axis.logarithmic {
		fraction = math.Log(max(value, minLogValue)/minLogValue) / math.Log(axis.maxValue/minLogValue)
	}
	return math.Round(10*(axis.start+fraction*(axis.end-axis.start))) / 10
}

func (axis axis) buildTicks(unit Unit) []tick {
	var ticks []tick
	for _, value := range axis.tickValues {
		label := fmt.Sprintf("%.7g", value)
		switch {
		case unit == UnitShare:
			label = fmt.Sprintf("%.4g%%", 100*value)
		case unit == UnitSeconds && axis.logarithmic && value < 0.5:
			label = fmt.Sprintf("%.4g ms", 1000*value)
		case unit == UnitSeconds:
			label += " s"
		}
		ticks = append(ticks, tick{axis.computePosition(value), label})
	}
	return ticks
}

// buildPlot draws one line per run. Values in UnitSeconds get a logarithmic axis.
func buildPlot(title string, unit Unit, timeAxis axis, runs [][]dataPoint) plot {
	var maxValue float64
	for _, points := range runs {
		for _, point := range points {
			if !math.IsInf(point.value, 0) {
				maxValue = max(maxValue, point.value)
			}
		}
	}
	valueAxis := buildLinearAxis(maxValue, plotBottom, plotTop)
	if unit == UnitSeconds {
		valueAxis = buildLogarithmicAxis(maxValue, plotBottom, plotTop)
	}
	result := plot{Title: title, XTicks: timeAxis.buildTicks(UnitSeconds), YTicks: valueAxis.buildTicks(unit)}
	for runIndex, points := range runs {
		if len(points) > 0 {
			result.Lines = append(result.Lines, buildLine(runIndex, points, timeAxis, valueAxis))
		}
	}
	return result
}

func buildLine(runIndex int, points []dataPoint, timeAxis, valueAxis axis) line {
	result := line{RunIndex: runIndex}
	var path strings.Builder
	// The zero-length segment after a move makes an isolated point visible.
	const moveFormat, lineFormat = "M%g %gh0", "L%g %g"
	format := moveFormat
	for _, point := range points {
		x := timeAxis.computePosition(point.seconds)
		if math.IsInf(point.value, 0) {
			result.InfiniteXs, format = append(result.InfiniteXs, x), moveFormat
			continue
		}
		fmt.Fprintf(&path, format, x, valueAxis.computePosition(point.value))
		format = lineFormat
	}
	result.Path = path.String()
	return result
}
