package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"lengthwise/internal/config"
	"lengthwise/internal/gateway"
)

func init() {
	rootCommand.AddCommand(newCommandGroup("config", "Work with the configuration file", newConfigValidateCommand()))
}

func newConfigValidateCommand() *cobra.Command {
	var path string
	var printEffective bool
	command := &cobra.Command{
		Use:   "validate FILE",
		Short: "Check a configuration file and the files that it names",
		Long: "Check a configuration file and the files that it names.\n\n" +
			"If " + config.APIKeysVariable + " has several callers, it also asks some servers of each pool\n" +
			"for a few tokens, to check that they separate the callers' prefix caches.",
		Example: "  lengthwise config validate lengthwise.yaml --print",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if path != "" {
				arguments = append(arguments, path)
			}
			if len(arguments) != 1 {
				return fmt.Errorf("expected one configuration file, as an argument or with --config, found %d", len(arguments))
			}
			configuration, err := config.Load(arguments[0])
			if err != nil {
				return err
			}
			if err := configuration.CheckFiles(); err != nil {
				return err
			}
			if err := checkEnvironment(configuration); err != nil {
				return err
			}
			warnings, err := gateway.CheckCacheIsolation(command.Context(), configuration, os.Getenv)
			for _, warning := range warnings {
				command.PrintErrln("Warning:", warning)
			}
			if err != nil {
				return err
			}
			output := fmt.Appendf(nil, "%s is valid (replicas: %d, pools: %d)\n",
				arguments[0], len(configuration.Replicas), len(configuration.Pools))
			for _, sentence := range configuration.DescribeZoneLosses() {
				output = fmt.Appendln(output, sentence)
			}
			if printEffective {
				if output, err = configuration.Marshal(); err != nil {
					return err
				}
			}
			_, err = command.OutOrStdout().Write(output)
			return err
		},
	}
	command.Flags().StringVar(&path, "config", "", "configuration file, instead of the FILE argument")
	command.Flags().BoolVar(&printEffective, "print", false, "print the normalized configuration")
	return command
}

// checkEnvironment applies the checks of serve. It requires no secret, because this may be another machine.
func checkEnvironment(configuration *config.Config) error {
	secrets, err := config.LoadSecrets(os.Getenv)
	if err != nil {
		return err
	}
	for _, replica := range configuration.Replicas {
		if err := configuration.CheckEncryption(os.Getenv, replica); err != nil {
			return err
		}
		if err := secrets.CheckLengths(replica); err != nil {
			return err
		}
	}
	return nil
}
