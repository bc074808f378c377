package main

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin"
	"lengthwise/internal/admin/adminclient"
	"lengthwise/internal/config"
)

const (
	adminAddressVariable = "LENGTHWISE_ADMIN"
	caFileVariable       = "LENGTHWISE_CA_FILE"
	defaultAdminAddress  = "127.0.0.1:9081"
	// callTimeout is the default for one call, and waitTimeout for a command that waits for a drain or a catch-up.
	callTimeout = 15 * time.Second
	waitTimeout = 30 * time.Minute
)

// addOperatorAction gives command the flags that reach the admin API, and makes it call action.
func addOperatorAction(command *cobra.Command, timeout time.Duration, action func(context.Context, adminclient.Console, []string) error) *cobra.Command {
	var (
		address string
		trust   config.UpstreamTLS
		console adminclient.Console
	)
	flags := command.Flags()
	flags.StringVar(&address, "admin", cmp.Or(os.Getenv(adminAddressVariable), defaultAdminAddress),
		"admin `address` or URL of any replica ($"+adminAddressVariable+"); $"+config.ClusterSecretVariable+" authenticates the calls")
	flags.StringVar(&trust.CAFile, "ca-file", os.Getenv(caFileVariable),
		"PEM `file` with the authority of the admin certificate ($"+caFileVariable+"); implies HTTPS")
	flags.DurationVar(&timeout, "timeout", timeout, "longest time to wait")
	flags.BoolVar(&console.JSON, "json", false, "print JSON")
	if command.ValidArgs == nil && command.ValidArgsFunction == nil {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		tlsConfig, err := trust.LoadConfig()
		if err != nil {
			return err
		}
		secret, err := config.ReadSecret(os.Getenv, config.ClusterSecretVariable)
		if err == nil && secret == "" {
			secret, err = config.ReadSecret(os.Getenv, config.ReadTokenVariable)
		}
		if err != nil {
			return err
		}
		if console.Client, err = admin.NewClient(address, secret, tlsConfig); err != nil {
			return err
		}
		if err := console.Client.CheckEncryption(os.Getenv); err != nil {
			return err
		}
		console.Output = command.OutOrStdout()
		ctx, cancel := context.WithTimeout(command.Context(), timeout)
		defer cancel()
		return action(ctx, console, arguments)
	}
	return command
}
