package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

func init() { rootCommand.AddCommand(newStatusCommand()) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status [REQUEST_ID]",
		Short: "Show the health, load and diagnosis of a cluster, or one request's timeline",
		Args:  cobra.MaximumNArgs(1),
	}
	requireHealthy := command.Flags().Bool("check", false, "exit with status 1 unless every replica, shard and server is available")
	listsPaused := command.Flags().Bool("paused", false, "list the paused requests, the longest pause first")
	command.MarkFlagsMutuallyExclusive("check", "paused")
	return addOperatorAction(command, callTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		if len(arguments) == 1 {
			return console.PrintTimeline(ctx, arguments[0])
		}
		if *listsPaused {
			return console.PrintPaused(ctx)
		}
		return console.PrintStatus(ctx, *requireHealthy)
	})
}
