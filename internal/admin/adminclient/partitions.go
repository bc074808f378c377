package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"lengthwise/internal/admin"
	"lengthwise/internal/batch"
	"lengthwise/internal/partition"
)

// ListPartitions prints the partitions and their health.
func (console Console) ListPartitions(ctx context.Context) error {
	status, err := console.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if len(status.Partitions) == 0 {
		return errors.New("the cluster has no partitions")
	}
	return printResult(console, status.Partitions, writePartitions)
}

func writePartitions(output io.Writer, partitions []admin.PartitionStatus) {
	fmt.Fprintln(output, "PARTITION\tNUMBER\tREADY REPLICAS\tSERVERS\tSTATE")
	for _, listed := range partitions {
		number, serverCount := "-", 0
		if listed.Number != nil {
			number = strconv.Itoa(int(*listed.Number))
		}
		for _, count := range listed.ServerCounts {
			serverCount += count
		}
		state := listed.State
		if listed.Problem != "" && listed.Number != nil {
			state += ", but down"
		}
		writeText(output, "%s\t%s\t%d of %d\t%d\t%s\n", listed.Name, number, listed.ReadyReplicaCount, listed.ReplicaCount,
			serverCount, strings.TrimSuffix(state+": "+listed.Problem, ": "))
	}
}

// FencePartition declares a partition lost, and waits until the others have its servers.
func (console Console) FencePartition(ctx context.Context, name string, assumesStopped bool) error {
	member, err := console.Client.FencePartition(ctx, name, admin.Fence{AssumesStopped: assumesStopped})
	if err != nil {
		return err
	}
	return printResult(console, member, func(output io.Writer, member *partition.Member) {
		writeText(output, "Partition %s is %s, and the others have its servers. Take its replicas out of the "+
			"configuration file, or start them on empty data directories and run `lengthwise init`.\n", member.Name, member.State)
	})
}

// DrainPartition starts the drain of a partition.
func (console Console) DrainPartition(ctx context.Context, name string) error {
	member, err := console.Client.DrainPartition(ctx, name)
	if err != nil {
		return err
	}
	return printResult(console, member, func(output io.Writer, member *partition.Member) {
		writeText(output, "Partition %s is %s. Keep its replicas running until `lengthwise partition list` shows it as "+
			"retired, once its results, keys and files have expired. Then take them out of the configuration file.\n", member.Name, member.State)
	})
}

// DeletePartitionFiles deletes what keeps a draining partition from retiring for weeks.
func (console Console) DeletePartitionFiles(ctx context.Context, name string) error {
	deletion, err := console.Client.DeletePartitionFiles(ctx, name)
	if err != nil {
		return err
	}
	return printResult(console, deletion, func(output io.Writer, deletion *batch.Deletion) {
		writeText(output, "Deleted %d files and %d ended batches.\n", deletion.FileCount, deletion.BatchCount)
		if deletion.OpenBatchCount > 0 {
			writeText(output, "%d batches are open. Repeat the command once their results have been downloaded.\n", deletion.OpenBatchCount)
		}
	})
}
