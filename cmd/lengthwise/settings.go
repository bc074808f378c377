package main

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
)

func init() { rootCommand.AddCommand(newSettingsCommand()) }

func newSettingsCommand() *cobra.Command {
	var model string
	show := addOperatorAction(&cobra.Command{Use: "show", Short: "Show the effective settings and their source", Args: cobra.NoArgs},
		callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
			return console.PrintSettings(ctx)
		})
	set := addOperatorAction(&cobra.Command{
		Use:   "set KEY=VALUE...",
		Short: "Override keys of the scheduler section on every replica",
		Long: "Override keys of the scheduler section on every replica, until they are reset. Keys:\n  " +
			strings.Join(config.ListLiveSchedulerKeys(), "\n  "),
		Example:           "  lengthwise settings set max_wait=5s max_slowdown=2.5",
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: completeAssignment,
	}, callTimeout, func(ctx context.Context, console adminclient.Console, assignments []string) error {
		return console.SetSettings(ctx, model, assignments)
	})
	reset := addOperatorAction(&cobra.Command{
		Use:       "reset {KEY | scheduler | servers}...",
		Short:     "Return to the configuration file's values",
		Args:      cobra.MinimumNArgs(1),
		ValidArgs: append(config.ListLiveSchedulerKeys(), settings.ResetScheduler, settings.ResetServers),
	}, callTimeout, func(ctx context.Context, console adminclient.Console, keys []string) error {
		return console.ResetSettings(ctx, model, keys)
	})
	for _, command := range []*cobra.Command{set, reset} {
		command.Flags().StringVar(&model, "model", "", "`name` of the pool (default: every pool)")
	}
	return newCommandGroup("settings", "Change the policy and bounds of a running cluster", show, set, reset)
}

func completeAssignment(*cobra.Command, []string, string) (completions []string, directive cobra.ShellCompDirective) {
	for _, key := range config.ListLiveSchedulerKeys() {
		completions = append(completions, key+"=")
	}
	return completions, cobra.ShellCompDirectiveNoSpace | cobra.ShellCompDirectiveNoFileComp
}
