package main

import (
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/tools/requestlog"
)

func init() { rootCommand.AddCommand(newUsageCommand()) }

func newUsageCommand() *cobra.Command {
	var options requestlog.UsageOptions
	command := &cobra.Command{
		Use:   "usage FILE_OR_DIRECTORY...",
		Short: "Merge the replicas' usage logs, sum their tokens and check that no request is missing",
		Long: "Read usage logs, plain or gzip, and print JSON Lines that count each request once.\n" +
			"Exit with 1 if the logs lack a request.",
		Example: `  lengthwise usage logs/ --by caller,user --from 2027-01-01 --until 2027-02-01
  lengthwise usage logs/ --requests > merged.jsonl`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			options.Paths = paths
			return requestlog.WriteUsage(command.Context(), command.OutOrStdout(), options)
		},
	}
	flags := command.Flags()
	registerTimeFlag := func(target *time.Time, name, description string) {
		flags.Func(name, description, func(text string) (err error) {
			*target, err = requestlog.ParseTime(text)
			return err
		})
	}
	flags.StringSliceVar(&options.GroupBy, "by", []string{"caller", "model"},
		"fields to sum by, from "+strings.Join(requestlog.GroupFields, ", "))
	registerTimeFlag(&options.StartTime, "from", "omit requests that ended before this `time`, in UTC by default")
	registerTimeFlag(&options.EndTime, "until", "omit requests that ended at or after this `time`")
	flags.BoolVar(&options.ListsRequests, "requests", false, "print each request's line in place of the sums")
	command.MarkFlagsMutuallyExclusive("by", "requests")
	return command
}
