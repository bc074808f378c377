package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

const (
	// foundingTimeout is the default time for all replicas to start.
	foundingTimeout = time.Minute
	// replicaStartTimeout suits a replica that was started just before the command, and soon reports a wrong address.
	replicaStartTimeout = 5 * time.Second
)

func init() {
	command := &cobra.Command{
		Use:   "init",
		Short: "Found a new cluster, once",
		Long: "Found a new cluster through the admin address of one of its replicas. The command waits\n" +
			"until all configured replicas run on empty data directories. It refuses if that replica\n" +
			"started empty and another has data, and repeating it changes nothing. A cluster with only\n" +
			"loopback peer addresses does not need it. Do not run it automatically at each start:\n" +
			"replicas that have lost their disks could found a second cluster.",
		Args: cobra.NoArgs,
	}
	startTimeout := command.Flags().Duration("start-timeout", replicaStartTimeout,
		"longest time to wait for the admin address to resolve and accept a connection")
	foundCluster := func(ctx context.Context, console adminclient.Console, _ []string) error {
		return console.FoundCluster(ctx, *startTimeout)
	}
	rootCommand.AddCommand(addOperatorAction(command, foundingTimeout, foundCluster))
}
