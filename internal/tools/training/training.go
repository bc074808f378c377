// Package training trains the length predictor on a JSON Lines log of requests and evaluates it.
// A fifth of the log is held out, chosen by a hash of each row's group, so the split is
// reproducible and near-duplicates never lie on both sides of it.
package training

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"lengthwise/internal/scheduling/predictor"
)

// maxLeftOutSourceCount bounds the number of models that LeaveSourcesOut trains.
const maxLeftOutSourceCount = 50

// Options configures Run.
type Options struct {
	// Model is evaluated instead of a newly trained one, if it is not nil.
	Model *predictor.Model
	// SyntheticRows are rows labelled by a larger model. See predictor.TrainingSet.
	SyntheticRows []Row
	// LeaveSourcesOut also measures accuracy on unfamiliar traffic. It is off by default because it
	// trains one more model per source. Those models do not use SyntheticRows, which may derive
	// from the source. See journal/length-predictor.md.
	LeaveSourcesOut bool
	Seed            uint64
}

// Run trains a model on the rows that are not held out, and evaluates it on the others.
func Run(ctx context.Context, rows []Row, options Options) (*predictor.Model, *Evaluation, error) {
	heldOutRows, examples := partitionRows(rows, (*Row).isHeldOut)
	if len(heldOutRows) == 0 {
		return nil, nil, fmt.Errorf("none of the %d rows falls in the held-out split; the log needs more distinct prompts or groups", len(rows))
	}
	model := options.Model
	if model == nil {
		set := predictor.TrainingSet{Examples: examples}
		for _, row := range options.SyntheticRows {
			set.SyntheticExamples = append(set.SyntheticExamples, row.Example)
		}
		var err error
		if model, err = predictor.Train(ctx, set, options.Seed); err != nil {
			return nil, nil, err
		}
	}
	evaluation, err := evaluateModel(model, heldOutRows)
	if err == nil && options.LeaveSourcesOut {
		err = evaluation.evaluateLeftOutSources(ctx, rows, options.Seed)
	}
	return model, evaluation, err
}

func partitionRows(rows []Row, isEvaluated func(*Row) bool) (evaluated []Row, others []predictor.Example) {
	for index := range rows {
		if row := &rows[index]; isEvaluated(row) {
			evaluated = append(evaluated, *row)
		} else {
			others = append(others, row.Example)
		}
	}
	return evaluated, others
}

func evaluateModel(model *predictor.Model, rows []Row) (*Evaluation, error) {
	fixed, fixedError := predictRows(model, rows, false)
	online, onlineError := predictRows(model, rows, true)
	embedded, embeddedError := predictRows(nil, rows, false)
	if err := errors.Join(fixedError, onlineError, embeddedError); err != nil {
		return nil, err
	}
	return &Evaluation{
		HeldOut:     measureAccuracyBySource(fixed),
		Calibration: slices.Concat(measureCalibration(fixed, shortTokenCount), measureCalibration(fixed, mediumTokenCount)),
		Baselines:   []Accuracy{measureAccuracy("learning online", online), measureAccuracy("embedded model", embedded)},
	}, nil
}

func (e *Evaluation) evaluateLeftOutSources(ctx context.Context, rows []Row, seed uint64) error {
	sources := map[string]bool{}
	for _, row := range rows {
		if row.Source != "" && !row.IsRequestedLength {
			sources[row.Source] = true
		}
	}
	if len(sources) < 2 || len(sources) > maxLeftOutSourceCount {
		return fmt.Errorf("leave sources out: the log has %d distinct source values, expected 2 to %d", len(sources), maxLeftOutSourceCount)
	}
	for _, source := range slices.Sorted(maps.Keys(sources)) {
		sourceRows, examples := partitionRows(rows, func(row *Row) bool { return row.Source == source })
		model, err := predictor.Train(ctx, predictor.TrainingSet{Examples: examples}, seed)
		if err != nil {
			return fmt.Errorf("leave out source %q: %w", source, err)
		}
		fixed, fixedError := predictRows(model, sourceRows, false)
		online, onlineError := predictRows(model, sourceRows, true)
		if err := errors.Join(fixedError, onlineError); err != nil {
			return err
		}
		e.LeftOut = append(e.LeftOut, measureAccuracy(source, fixed))
		e.LeftOutOnline = append(e.LeftOutOnline, measureAccuracy(source, online))
	}
	return nil
}

// CheckOutputPath returns an error if a model cannot be written to outputPath because its
// directory is missing, or if it would overwrite one of the inputs.
func CheckOutputPath(outputPath string, inputPaths ...string) error {
	if _, err := os.Stat(filepath.Dir(outputPath)); err != nil {
		return fmt.Errorf("output directory: %w", err)
	}
	output, outputError := os.Stat(outputPath)
	for _, inputPath := range inputPaths {
		if input, err := os.Stat(inputPath); err == nil && outputError == nil && os.SameFile(input, output) {
			return fmt.Errorf("output %s would overwrite the input %s", outputPath, inputPath)
		}
	}
	return nil
}
