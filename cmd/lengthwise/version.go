package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"lengthwise/internal/base/version"
)

func init() {
	rootCommand.Version = version.GetVersion()
	rootCommand.AddCommand(&cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "lengthwise %s (%s, %s/%s)\n", version.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	})
}
