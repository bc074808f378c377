package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin"
	"lengthwise/internal/admin/adminclient"
	"lengthwise/internal/config"
)

func init() { rootCommand.AddCommand(newReplicaCommand()) }

func newReplicaCommand() *cobra.Command {
	list := addOperatorAction(&cobra.Command{Use: "list", Short: "Show the members and their health", Args: cobra.NoArgs},
		callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
			return console.ListReplicas(ctx)
		})
	remove := addOperatorAction(&cobra.Command{Use: "remove NAME", Short: "Remove a running or lost replica", Args: cobra.ExactArgs(1)},
		waitTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
			return console.RemoveReplica(ctx, arguments[0])
		})
	return newCommandGroup("replica", "List, add, remove and release the replicas of a running cluster",
		list, newReplicaAddCommand(), remove, newReplicaReleaseCommand())
}

func newReplicaReleaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "release",
		Short: "Let all waiting replicas recover without the missing ones",
		Long: "Let all waiting replicas recover without the missing ones, for example after a power loss\n" +
			"that has left a machine down. You vouch that no running replica is on an old copy of its\n" +
			"data directory. If one is, accepted requests can be lost. Starting the missing replicas\n" +
			"ends the wait without that risk.",
		Args: cobra.NoArgs,
	}
	release := func(ctx context.Context, console adminclient.Console, _ []string) error {
		return console.ReleaseReplicas(ctx)
	}
	return addOperatorAction(command, callTimeout, release)
}

func newReplicaAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --config FILE",
		Short: "Add a replica and wait until it has caught up",
		Long:  "Add a replica and wait until it has caught up. First start it on an empty data directory, with a configuration that lists it.",
		Args:  cobra.ExactArgs(1),
	}
	configPath := command.Flags().String("config", "", "configuration `file` that has the new replica's addresses")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return addOperatorAction(command, waitTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		loaded, err := config.Load(*configPath)
		if err != nil {
			return err
		}
		replica, err := loaded.FindReplica(arguments[0])
		if err != nil {
			return err
		}
		return console.AddReplica(ctx, admin.AddedMember{Member: admin.NewMember(replica), Partition: replica.Partition})
	})
}
