package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

func init() {
	finalize := &cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version, which ends the possibility of a rollback",
		Long: "Raise the cluster version, which turns on the formats of this build and rules out a rollback.\n" +
			"The command changes nothing unless every member is running a build that supports that version.",
		Args: cobra.NoArgs,
	}
	addOperatorAction(finalize, callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
		return console.FinalizeUpgrade(ctx)
	})
	rootCommand.AddCommand(newCommandGroup("upgrade", "Complete a rolling upgrade", finalize))
}
