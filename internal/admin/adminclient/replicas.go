package adminclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"lengthwise/internal/admin"
)

// ListReplicas prints the members and their health.
func (console Console) ListReplicas(ctx context.Context) error {
	status, err := console.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	return printResult(console, status.Replicas, writeReplicas)
}

func writeReplicas(output io.Writer, replicas []admin.ReplicaHealth) {
	fmt.Fprintln(output, "REPLICA\tPEER ADDRESS\tVERSION\tSHARDS\tSTREAMS\tDATA\tDISK FREE\tFIRST TOKEN P99\tSTATE")
	for _, replica := range replicas {
		writeText(output, "%s\t%s\t", strings.TrimPrefix(replica.Partition+"/"+replica.Name, "/"), replica.PeerAddress)
		if replica.Version == "" {
			fmt.Fprint(output, "-\t-\t-\t-\t-\t-\t")
		} else {
			writeText(output, "%s\t%d\t%d\t%s\t%s\t%s\t",
				replica.Version, replica.LedShardCount, replica.StreamCount,
				formatBytes(replica.DataBytes), formatBytes(replica.DiskFreeBytes),
				formatSample(replica.FirstToken.P99))
		}
		details := slices.DeleteFunc([]string{string(replica.State), replica.Reason, describeReloadProblem(replica.LastReload)},
			func(detail string) bool { return detail == "" })
		writeText(output, "%s\n", strings.Join(details, ": "))
	}
}

// AddReplica waits until member votes in every shard, and prints the members.
func (console Console) AddReplica(ctx context.Context, member admin.AddedMember) error {
	err := console.Client.AddPartitionReplica(ctx, member)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("replica %s has not caught up within --timeout; check that it runs at %s and that a majority is ready, "+
			"then repeat this command, or revert it with `replica remove`", member.Name, member.PeerAddress)
	}
	if err != nil {
		return err
	}
	return console.ListReplicas(ctx)
}

// RemoveReplica waits until the named member has left every shard. The name's letter case is ignored.
// A name that is not a member succeeds, so that the command can be repeated.
func (console Console) RemoveReplica(ctx context.Context, name string) error {
	membership, err := console.Client.RemoveReplica(ctx, name)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the removal of replica %s has not ended within --timeout, and may continue; "+
			"repeat this command to wait for it", name)
	}
	if err != nil {
		return err
	}
	if removed := membership.Removed; removed != nil && removed.Name != "" {
		return printResult(console, *removed, func(output io.Writer, member admin.Member) {
			writeText(output, "Removed replica %s. Stop it, delete its data directory and take it out of the "+
				"configuration file.\n", member.Name)
		})
	}
	var names []string
	for _, member := range membership.Members {
		names = append(names, member.Name)
	}
	return printResult(console, admin.Member{Name: name}, func(output io.Writer, _ admin.Member) {
		writeText(output, "Replica %s is not a member, so nothing changed. The members are %s.\n",
			name, strings.Join(names, ", "))
	})
}
