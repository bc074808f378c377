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
