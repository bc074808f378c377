package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

func init() { rootCommand.AddCommand(newPartitionCommand()) }

func newPartitionCommand() *cobra.Command {
	list := addOperatorAction(&cobra.Command{Use: "list", Short: "Show the partitions and their health", Args: cobra.NoArgs},
		callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
			return console.ListPartitions(ctx)
		})
	return newCommandGroup("partition", "Manage the partitions of a running cluster", list,
		newPartitionDrainCommand(), newPartitionDeleteFilesCommand(), newPartitionFenceCommand())
}

func newPartitionDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME",
		Short: "Take a partition out of the cluster, without losing anything",
		Long: "Take a partition out of the cluster, without losing anything. It passes its servers to the others, takes\n" +
			"no new request, and retires once its results, idempotency keys and files have expired. Keep its replicas\n" +
			"running until `lengthwise partition list` shows it as retired. This cannot be undone.",
		Args: cobra.ExactArgs(1),
	}
	return addOperatorAction(command, callTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		return console.DrainPartition(ctx, arguments[0])
	})
}

func newPartitionDeleteFilesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete-files NAME",
		Short: "Delete all callers' files and ended batches in a draining partition",
		Long: "Delete all callers' files and ended batches in a draining partition, which otherwise delay its retirement\n" +
			"by up to retention.files. Open batches go on. This cannot be undone.",
		Args: cobra.ExactArgs(1),
	}
	return addOperatorAction(command, waitTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		return console.DeletePartitionFiles(ctx, arguments[0])
	})
}

func newPartitionFenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fence NAME",
		Short: "Declare a partition lost, and give its servers to the others",
		Long: "Declare a partition lost, and give its servers to the others. This cannot be undone: its requests,\n" +
			"results and idempotency keys are given up, and its replicas exit if they return. While a replica\n" +
			"of it has its data, `serve --force-members` recovers the partition instead.",
		Args: cobra.ExactArgs(1),
	}
	assumesStopped := command.Flags().Bool("assume-stopped", false,
		"vouch that its silent replicas are stopped; if they are only cut off, two partitions use the same servers")
	return addOperatorAction(command, callTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		return console.FencePartition(ctx, arguments[0], *assumesStopped)
	})
}
