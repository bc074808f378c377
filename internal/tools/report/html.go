package report

import (
	_ "embed"
	"errors"
	"html/template"
	"io"
)

//go:embed report.html.tmpl
var pageTemplate string

const colorCount = 8

type page struct {
	Conclusions []string
	Runs        []runSection
	Plots       []plot
}

type runSection struct {
	Title, ShortWait, ReportSlowdown, Verdict string
	Tables                                    [][][]string
}

// WriteHTML writes one page that compares the reports. It has no scripts and loads no other resource.
func WriteHTML(writer io.Writer, reports ...*Report) error {
	return WriteHTMLWithConclusions(writer, nil, reports...)
}

// WriteHTMLWithConclusions is WriteHTML with one paragraph for each of conclusions at the top.
func WriteHTMLWithConclusions(writer io.Writer, conclusions []string, reports ...*Report) error {
	if len(reports) == 0 {
		return errors.New("write HTML report: expected at least 1 report")
	}
	content := page{Conclusions: conclusions, Plots: buildPlots(reports)}
	for _, report := range reports {
		content.Runs = append(content.Runs, runSection{
			Title:          report.FormatTitle(),
			ShortWait:      formatP99Wait(report.Short.AddedWait),
			ReportSlowdown: UnitRatio.Format(report.ReportReplies.Slowdown.P99),
			Verdict:        FormatVerdict(report.MeetsGuards()),
			Tables:         report.buildTables(),
		})
	}
	functions := template.FuncMap{"selectColor": func(runIndex int) int { return runIndex % colorCount }}
	parsed, err := template.New("report").Funcs(functions).Parse(pageTemplate)
	if err != nil {
		return err
	}
	return parsed.Execute(writer, content)
}

var plotDefinitions = []struct {
	title         string
	unit          Unit
	extractPoints func(*Report) []dataPoint
}{
	{"Short replies: p99 added wait", UnitSeconds, selectP99(func(point Point) Distribution { return point.ShortAddedWait })},
	{"Reports: p99 slowdown, by arrival time", UnitRatio, selectP99(func(point Point) Distribution { return point.ReportSlowdown })},
	{"Reports arriving per second", UnitCount, selectRate(func(point Point) float64 { return point.ReportArrivalRate })},
	{"Requests refused or failed per second", UnitCount, selectRate(func(point Point) float64 { return point.RefusalRate + point.FailureRate })},
	{"Busy slots", UnitShare, selectPoolValue(func(point PoolPoint) float64 { return point.BusyShare })},
	{"Queued and paused requests", UnitCount, selectPoolValue(func(point PoolPoint) float64 { return point.WaitingCount })},
}

func buildPlots(reports []*Report) []plot {
	var endSeconds float64
	runsByPlot := make([][][]dataPoint, len(plotDefinitions))
	for index, definition := range plotDefinitions {
		for _, report := range reports {
			points := definition.extractPoints(report)
			if len(points) > 0 {
				endSeconds = max(endSeconds, points[len(points)-1].seconds)
			}
			runsByPlot[index] = append(runsByPlot[index], points)
		}
	}
	timeAxis := buildLinearAxis(endSeconds, plotLeft, plotRight)
	var plots []plot
	for index, definition := range plotDefinitions {
		if plot := buildPlot(definition.title, definition.unit, timeAxis, runsByPlot[index]); len(plot.Lines) > 0 {
			plot.WarmUpWidth = min(timeAxis.computePosition(reports[0].WarmUpSeconds), plotRight) - plotLeft
			plots = append(plots, plot)
		}
	}
	return plots
}

func selectP99(getDistribution func(Point) Distribution) func(*Report) []dataPoint {
	return func(report *Report) (points []dataPoint) {
		for _, point := range report.Series {
			if distribution := getDistribution(point); distribution.Count > 0 {
				points = append(points, dataPoint{point.OffsetSeconds, float64(distribution.P99)})
			}
		}
		return points
	}
}

func selectRate(getRate func(Point) float64) func(*Report) []dataPoint {
	return func(report *Report) (points []dataPoint) {
		for _, point := range report.Series {
			points = append(points, dataPoint{point.OffsetSeconds, getRate(point)})
		}
		return points
	}
}

func selectPoolValue(getValue func(PoolPoint) float64) func(*Report) []dataPoint {
	return func(report *Report) (points []dataPoint) {
		if report.Pool == nil {
			return nil
		}
		for _, point := range report.Pool.Series {
			points = append(points, dataPoint{point.OffsetSeconds, getValue(point)})
		}
		return points
	}
}
