package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"lengthwise/internal/config"
	"lengthwise/internal/tools/demo"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// These bounds keep the peers' ports unprivileged, and leave room for the sidecars' ports.
const minBasePort, maxBasePort = 2024, 60000

func init() { rootCommand.AddCommand(newDevCommand()) }

func newDevCommand() *cobra.Command {
	var policy string
	var useRandomPorts, useSidecars, playDemo bool
	options := devcluster.Options{EditConfig: func(generated *config.Config) { generated.Scheduler.Policy = policy }}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster with simulated servers",
		Long: "Run gateway replicas, simulated servers and their sidecars as separate processes on loopback,\n" +
			"until Ctrl-C or SIGTERM. Ports start at 8081 (clients), 7081 (peers), 9081 (admin), 8181 (front ends),\n" +
			"10001 (servers) and 11001 (sidecars). A busy port is replaced by a free one. --base-port moves all of them.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.PreferDefaultPorts = !useRandomPorts
			if !command.Flags().Changed("gateways") {
				options.GatewayCount *= max(1, options.PartitionCount)
			}
			if min(options.GatewayCount, options.ServerCount, options.SlotCount) < 1 {
				return fmt.Errorf("--gateways=%d, --servers=%d and --slots=%d, expected at least 1 each",
					options.GatewayCount, options.ServerCount, options.SlotCount)
			}
			if options.FrontendCount < 0 {
				return fmt.Errorf("--frontends=%d, expected at least 0", options.FrontendCount)
			}
			if port := options.BasePort; command.Flags().Changed("base-port") && (port < minBasePort || port > maxBasePort) {
				return fmt.Errorf("--base-port=%d, expected %d to %d", port, minBasePort, maxBasePort)
			}
			if options.Binary, err = os.Executable(); err != nil {
				return err
			}
			if useSidecars {
				options.SidecarCount = math.MaxInt
			}
			if playDemo {
				return runDemo(command, options)
			}
			return runDevCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.GatewayCount, "gateways", devcluster.DefaultGatewayCount, "number of gateway replicas")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "number of partitions among which the gateways are divided (default: none)")
	flags.IntVar(&options.FrontendCount, "frontends", 0, "number of front ends (default: none)")
	flags.IntVar(&options.ServerCount, "servers", devcluster.DefaultServerCount, "number of simulated servers")
	flags.IntVar(&options.SlotCount, "slots", simserver.DefaultSlotCount, "concurrent generations per server")
	flags.BoolVar(&useSidecars, "sidecars", true, "run a sidecar beside each server; --sidecars=false uses plain servers")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "speed up the simulated servers by this factor")
	flags.StringVar(&policy, "policy", "", "scheduling policy, as scheduler.policy in the configuration")
	flags.BoolVar(&useRandomPorts, "random-ports", false, "use random free ports even if the default ports are free")
	flags.IntVar(&options.BasePort, "base-port", 0,
		"first client port, such as 18081; the others move by as much from their defaults, and a busy one is an error")
	flags.StringVar(&options.Directory, "dir", "", "keep the configuration, data and logs in this directory (default: temporary)")
	flags.BoolVar(&playDemo, "demo", false, fmt.Sprintf("compare FCFS with the default policy through a report burst and a replica crash "+
		"(changes the defaults to --servers %d --time-scale %g)", demo.DefaultServerCount, demo.DefaultTimeScale))
	command.MarkFlagsMutuallyExclusive("demo", "policy")
	command.MarkFlagsMutuallyExclusive("demo", "frontends")
	command.MarkFlagsMutuallyExclusive("base-port", "random-ports")
	return command
}

func runDemo(command *cobra.Command, options devcluster.Options) error {
	if !command.Flags().Changed("servers") {
		options.ServerCount = demo.DefaultServerCount
	}
	if !command.Flags().Changed("time-scale") {
		options.TimeScale = demo.DefaultTimeScale
	}
	err := demo.Run(command.Context(), demo.Options{Cluster: options, Input: command.InOrStdin(), Output: command.OutOrStdout()})
	if command.Context().Err() != nil {
		return nil
	}
	return err
}

func runDevCluster(command *cobra.Command, options devcluster.Options) error {
	ctx := command.Context()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err = printDevCluster(command.OutOrStdout(), cluster); err == nil {
		reportExits(ctx, command.ErrOrStderr(), cluster)
	}
	return errors.Join(err, cluster.Close())
}

// reportExits prints a line for each process that exits, until ctx ends.
func reportExits(ctx context.Context, output io.Writer, cluster *devcluster.Cluster) {
	var watchers sync.WaitGroup
	for _, process := range cluster.ListProcesses() {
		watchers.Go(func() {
			if description, hasExited := process.WaitForExit(ctx); hasExited && ctx.Err() == nil {
				fmt.Fprintf(output, "%s has exited (%s), and is not restarted. Its log is %s.\n", process.Name, description, process.LogPath)
			}
		})
	}
	<-ctx.Done()
	watchers.Wait()
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Lengthwise is ready: %d gateways and %d simulated servers.\n\n", len(cluster.Gateways), len(cluster.Servers))
	fmt.Fprintln(table, "REPLICA\tAPI\tDASHBOARD\tPID")
	for _, gateway := range cluster.Gateways {
		fmt.Fprintf(table, "%s\t%s/v1\t%s\t%d\n", gateway.Name, gateway.URL, gateway.AdminURL, gateway.GetPID())
	}
	if len(cluster.Frontends) > 0 {
		fmt.Fprintln(table, "\nFRONT END\tAPI\tMETRICS\tPID")
	}
	for _, frontend := range cluster.Frontends {
		fmt.Fprintf(table, "%s\t%s/v1\t%s/metrics\t%d\n", frontend.Name, frontend.URL, frontend.AdminURL, frontend.GetPID())
	}
	fmt.Fprintf(table, "\nConfiguration, data and logs: %s\nPress Ctrl-C to stop. Stream a reply with:\n\n", cluster.Directory)
	fmt.Fprintf(table, `curl -N %s/v1/chat/completions -H 'Content-Type: application/json' `+
		`-d '{"model":%q,"stream":true,"messages":[{"role":"user","content":"Hello"}]}'`+"\n",
		append(cluster.GetFrontendURLs(), cluster.Gateways[0].URL)[0], cluster.Config.Pools[0].Model)
	return table.Flush()
}
