package main

import (
	"context"

	"github.com/spf13/cobra"

	"lengthwise/internal/admin/adminclient"
)

func init() { rootCommand.AddCommand(newServerCommand()) }

func newServerCommand() *cobra.Command {
	var (
		model string
		slots int
	)
	list := addOperatorAction(&cobra.Command{Use: "list", Short: "Show each server's state and slots", Args: cobra.NoArgs},
		callTimeout, func(ctx context.Context, console adminclient.Console, _ []string) error {
			return console.ListServers(ctx, model)
		})
	add := addOperatorAction(&cobra.Command{Use: "add URL...", Short: "Add servers, or return drained ones to service", Args: cobra.MinimumNArgs(1)},
		callTimeout, func(ctx context.Context, console adminclient.Console, urls []string) error {
			return console.AddServers(ctx, model, urls, slots)
		})
	add.Flags().IntVar(&slots, "slots", 0, "concurrent generations per server (default: the server's current count, or the pool's)")
	drain := addOperatorAction(&cobra.Command{Use: "drain URL...", Short: "Send servers no new work and wait until they are idle", Args: cobra.MinimumNArgs(1)},
		waitTimeout, func(ctx context.Context, console adminclient.Console, urls []string) error {
			return console.DrainServers(ctx, model, urls)
		})
	remove := addOperatorAction(&cobra.Command{Use: "remove URL...", Short: "Remove servers and wait until they are idle", Args: cobra.MinimumNArgs(1)},
		waitTimeout, func(ctx context.Context, console adminclient.Console, urls []string) error {
			return console.RemoveServers(ctx, model, urls)
		})
	group := newCommandGroup("server", "List, add, drain and remove the generation servers of a running cluster", list, add, drain, remove)
	group.PersistentFlags().StringVar(&model, "model", "", "`name` of the pool (default: every pool; required to add a server if there are several)")
	return group
}
