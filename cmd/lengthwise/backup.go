package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
	"lengthwise/internal/backup"
	"lengthwise/internal/config"
	"lengthwise/internal/gateway"
)

// backupTimeout is long, because a transfer that stalls ends much sooner by itself.
const backupTimeout = 24 * time.Hour

func init() { rootCommand.AddCommand(newBackupCommand(), newRestoreCommand()) }

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Back up a running cluster into a new local directory",
		Long: "Back up a running cluster, with all partitions, into a new local directory. The backup has every request,\n" +
			"key, file and batch that was accepted before the command started, and contains prompts and replies.",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
	}
	return addOperatorAction(command, backupTimeout, func(ctx context.Context, console adminclient.Console, arguments []string) error {
		return console.BackUpCluster(ctx, arguments[0])
	})
}

func newRestoreCommand() *cobra.Command {
	var (
		target     backup.Target
		configPath string
	)
	command := &cobra.Command{
		Use:   "restore BACKUP --config FILE --node NAME --data-dir DIR",
		Short: "Restore a backup into the empty data directory of one replica",
		Long: "Restore a backup into the empty data directory of one replica. Do that on one replica of each partition, and\n" +
			"then start all replicas, the others empty. BACKUP is the directory of `lengthwise backup`, or - for a tar\n" +
			"archive of it on standard input. A replica that waits for `lengthwise init` takes the data when it restarts.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			configuration, err := config.Load(configPath)
			if err != nil {
				return err
			}
			replica, err := configuration.FindReplica(target.Name)
			if err != nil {
				return err
			}
			peers := configuration.SelectPartition(replica.Partition)
			target.Name, target.Partition, target.Members = replica.Name, replica.Partition, gateway.ListMembers(peers)
			target.ShardCount, target.IsOnlyPartition = configuration.ShardCount, len(peers) == len(configuration.Replicas)
			files := backup.ReadDirectory(arguments[0])
			if arguments[0] == "-" {
				files = backup.ReadArchive(command.InOrStdin())
			}
			summary, err := backup.Restore(command.Context(), files, target)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %.1f MiB. Start or restart %s, and start the other replicas "+
				"that share its log on empty data directories.\n", float64(summary.ByteCount)/(1<<20), target.Name)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "configuration `file` of the restored cluster")
	flags.StringVar(&target.Name, "node", "", "`name` of this replica in the configuration")
	flags.StringVar(&target.DataDirectory, "data-dir", "", "data `directory` of this replica")
	flags.BoolVar(&target.AllowsDamage, "allow-damage", false, "restore the rest of a backup with damaged requests or files")
	for _, name := range []string{"config", "node", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
