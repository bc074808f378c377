package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"lengthwise/internal/config"
	"lengthwise/internal/tools/training"
)

func init() { rootCommand.AddCommand(newTrainCommand()) }

type trainFlags struct {
	options                              training.Options
	outputPath, modelPath, syntheticPath string
}

func newTrainCommand() *cobra.Command {
	var values trainFlags
	command := &cobra.Command{
		Use:   "train LOG",
		Short: "Train and evaluate the length predictor on a JSON Lines log",
		Long: `Train the length predictor on four fifths of a log and evaluate it on the rest.

LOG is a JSON Lines file, plain or gzip. Each line is an OpenAI request and its reply's length:

  {"prompt": "Name a prime number.", "output_tokens": 4}
  {"messages": [...], "max_tokens": 500, "output_tokens": 500, "finish_reason": "length"}

Name the model file in the configuration as scheduler.predictor_model.`,
		Example: "  lengthwise train requests.jsonl.gz --output lengths.model",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return values.runTraining(command.Context(), arguments[0], command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVarP(&values.outputPath, "output", "o", "", "write the trained model to this file")
	flags.StringVar(&values.modelPath, "model", "", "evaluate this model file instead of training one")
	flags.StringVar(&values.syntheticPath, "synthetic", "", "log of model-labelled prompts to pretrain on")
	flags.BoolVar(&values.options.LeaveSourcesOut, "leave-sources-out", false, "also score each source with a model trained on the others")
	flags.Uint64Var(&values.options.Seed, "seed", 1, "random seed of training; the split does not depend on it")
	command.MarkFlagsMutuallyExclusive("model", "output")
	command.MarkFlagsMutuallyExclusive("model", "synthetic")
	return command
}

func (values *trainFlags) runTraining(ctx context.Context, logPath string, output io.Writer) error {
	if err := training.CheckOutputPath(values.outputPath, logPath, values.syntheticPath); err != nil {
		return err
	}
	rows, err := training.ReadLog(ctx, logPath)
	if err == nil && values.modelPath != "" {
		values.options.Model, err = config.LoadPredictorModel(values.modelPath)
	}
	if err == nil && values.syntheticPath != "" {
		values.options.SyntheticRows, err = training.ReadLog(ctx, values.syntheticPath)
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "Read %d rows.\n\n", len(rows))
	model, evaluation, err := training.Run(ctx, rows, values.options)
	if err != nil {
		return err
	}
	if err := evaluation.WriteTables(output); err != nil || values.outputPath == "" {
		return err
	}
	if err := os.WriteFile(values.outputPath, model.GetBytes(), 0o644); err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "\nWrote %s. Name it in the configuration as scheduler.predictor_model.\n", values.outputPath)
	return err
}
