package training

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"lengthwise/internal/scheduling/predictor"
)

// The evaluation reports how well replies longer than each of these are told from the rest.
const (
	shortTokenCount  = 200
	mediumTokenCount = 1000
)

// prediction is a row and the distribution that was predicted for it.
type prediction struct {
	row          *Row
	distribution predictor.Distribution
}

// Accuracy describes the predictions for a set of rows. A figure that is undefined for the rows is NaN.
type Accuracy struct {
	Name     string
	RowCount int
	// TauB is the rank correlation of the predicted median with the length of the finished replies.
	TauB float64
	// ShortAUC and MediumAUC are the areas under the ROC curves for over 200 and over 1,000 tokens.
	ShortAUC, MediumAUC float64
	// PredictedShare and ObservedShare are the mean probability and the frequency of over 200 tokens.
	PredictedShare, ObservedShare float64
}

// CalibrationBin compares probability with frequency, for the rows whose predicted probability
// of a reply over TokenCount tokens lies between MinProbability and MaxProbability.
type CalibrationBin struct {
	TokenCount                     int
	MinProbability, MaxProbability float64
	RowCount                       int
	Predicted, Observed            float64
}

// Evaluation holds the figures of one run.
type Evaluation struct {
	// HeldOut has all held-out rows first, then each source's.
	HeldOut     []Accuracy
	Calibration []CalibrationBin
	// Baselines scores other predictors on all held-out rows.
	Baselines []Accuracy
	// LeftOut scores every row of each source with a model that did not train on that source.
	// LeftOutOnline does the same while that model learns from each row after predicting it.
	LeftOut, LeftOutOnline []Accuracy
}

// predictRows predicts rows in order, and omits those that have no reply. A nil model is the embedded one.
func predictRows(model *predictor.Model, rows []Row, learnOnline bool) ([]prediction, error) {
	lengthPredictor, err := predictor.New(predictor.Options{Model: model})
	if err != nil {
		return nil, err
	}
	var predictions []prediction
	for index := range rows {
		row := &rows[index]
		if row.IsRequestedLength {
			continue
		}
		predictions = append(predictions, prediction{row, lengthPredictor.Predict(row.Input)})
		if learnOnline {
			lengthPredictor.Observe(row.Input, row.BuildObservation())
		}
	}
	return predictions, nil
}

func measureAccuracy(name string, predictions []prediction) Accuracy {
	var lengths []valuePair
	for _, predicted := range predictions {
		if predicted.row.Finished {
			lengths = append(lengths, valuePair{predicted.distribution.ComputeMedian(), float64(predicted.row.TokenCount)})
		}
	}
	outcomes := listOutcomes(predictions, shortTokenCount)
	var total valuePair
	for _, outcome := range outcomes {
		total = valuePair{total.predicted + outcome.predicted, total.actual + outcome.actual}
	}
	return Accuracy{
		Name:           name,
		RowCount:       len(predictions),
		TauB:           countConcordance(lengths).computeTauB(),
		ShortAUC:       countConcordance(outcomes).computeAUC(),
		MediumAUC:      countConcordance(listOutcomes(predictions, mediumTokenCount)).computeAUC(),
		PredictedShare: total.predicted / float64(len(outcomes)),
		ObservedShare:  total.actual / float64(len(outcomes)),
	}
}

// listOutcomes pairs the probability of more than tokenCount tokens with 1 or 0. It omits a reply
// whose outcome is unknown: one that was cut earlier by something other than its token limit.
func listOutcomes(predictions []prediction, tokenCount int) []valuePair {
	var outcomes []valuePair
	for _, predicted := range predictions {
		probability, row := predicted.distribution.ComputeSurvival(tokenCount), predicted.row
		switch {
		case row.TokenCount > tokenCount:
			outcomes = append(outcomes, valuePair{probability, 1})
		case row.Finished || row.Input.MaxTokenCount > 0 && row.Input.MaxTokenCount <= tokenCount:
			outcomes = append(outcomes, valuePair{probability, 0})
		}
	}
	return outcomes
}

func measureAccuracyBySource(predictions []prediction) []Accuracy {
	bySource := map[string][]prediction{}
	for _, predicted := range predictions {
		if source := predicted.row.Source; source != "" {
			bySource[source] = append(bySource[source], predicted)
		}
	}
	accuracies := []Accuracy{measureAccuracy("all", predictions)}
	for _, source := range slices.Sorted(maps.Keys(bySource)) {
		accuracies = append(accuracies, measureAccuracy(source, bySource[source]))
	}
	return accuracies
}

func measureCalibration(predictions []prediction, tokenCount int) []CalibrationBin {
	edges := []float64{0, 0.02, 0.1, 0.3, 0.6, 0.9, 1}
	bins := make([]CalibrationBin, len(edges)-1)
	for _, outcome := range listOutcomes(predictions, tokenCount) {
		index, _ := slices.BinarySearch(edges[1:len(bins)], outcome.predicted)
		bin := &bins[index]
		bin.TokenCount, bin.MinProbability, bin.MaxProbability = tokenCount, edges[index], edges[index+1]
		bin.RowCount++
		bin.Predicted += (outcome.predicted - bin.Predicted) / float64(bin.RowCount)
		bin.Observed += (outcome.actual - bin.Observed) / float64(bin.RowCount)
	}
	return slices.DeleteFunc(bins, func(bin CalibrationBin) bool { return bin.RowCount == 0 })
}

// WriteTables prints the evaluation as aligned text.
func (e *Evaluation) WriteTables(writer io.Writer) error {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	writeAccuracies(table, "Held-out rows", e.HeldOut)
	writeAccuracies(table, "The same rows", e.Baselines)
	writeAccuracies(table, "Source left out of training", e.LeftOut)
	writeAccuracies(table, "Left out, learning online", e.LeftOutOnline)
	fmt.Fprintln(table, "Calibration\trows\tpredicted\tobserved")
	for _, bin := range e.Calibration {
		fmt.Fprintf(table, "P(>%d) %.2f to %.2f\t%d\t%.3f\t%.3f\n",
			bin.TokenCount, bin.MinProbability, bin.MaxProbability, bin.RowCount, bin.Predicted, bin.Observed)
	}
	return table.Flush()
}

func writeAccuracies(table io.Writer, title string, accuracies []Accuracy) {
	if len(accuracies) == 0 {
		return
	}
	fmt.Fprintf(table, "%s\trows\ttau-b\tAUC >%d\tAUC >%d\tP(>%[2]d)\tobserved\n", title, shortTokenCount, mediumTokenCount)
	for _, accuracy := range accuracies {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s\n", accuracy.Name, accuracy.RowCount,
			formatFigure(accuracy.TauB), formatFigure(accuracy.ShortAUC), formatFigure(accuracy.MediumAUC),
			formatFigure(accuracy.PredictedShare), formatFigure(accuracy.ObservedShare))
	}
	fmt.Fprintln(table)
}

func formatFigure(figure float64) string {
	if math.IsNaN(figure) {
		return "-"
	}
	return fmt.Sprintf("%.3f", figure)
}
