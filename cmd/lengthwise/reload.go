package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

func init() { rootCommand.AddCommand(newReloadCommand()) }

func newReloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reload",
		Short: "Make every replica read its configuration, secrets and certificate again",
		Long: "Make every replica read its own configuration file, files with secrets and certificate again, as SIGHUP does for one.\n" +
			"The exit status is 1 if a replica kept its previous state or has a changed key that needs a restart.",
		Args: cobra.NoArgs,
	}
	return addOperatorAction(command, callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
		return console.ReloadReplicas(ctx)
	})
}
