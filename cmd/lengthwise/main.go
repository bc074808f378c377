// Command lengthwise is a replicated, length-aware gateway for text-generation servers.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// rootCommand is the parent of every subcommand. Each subcommand's file registers it.
var rootCommand = &cobra.Command{
	Use:           "lengthwise",
	Short:         "A replicated gateway that keeps short replies instant while long ones finish",
	SilenceUsage:  true,
	SilenceErrors: true,
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := rootCommand.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "lengthwise:", err)
		os.Exit(1)
	}
}

// newCommandGroup returns a parent that, unlike cobra's default, fails on an unknown subcommand.
func newCommandGroup(name, description string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, RunE: func(group *cobra.Command, _ []string) error { return group.Help() }}
	group.AddCommand(children...)
	return group
}
