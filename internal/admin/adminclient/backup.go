package adminclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/admin"
	"lengthwise/internal/backup"
	"lengthwise/internal/partition"
)

// PartitionBackup is one line of the result of BackUpCluster.
type PartitionBackup struct {
	Directory string `json:"directory"`
	// Replica has supplied the data.
	Replica string `json:"replica"`
	backup.Summary
}

// BackUpCluster creates directory with a data directory for each partition, or fails without creating it.
func (console Console) BackUpCluster(ctx context.Context, directory string) error {
	directory = filepath.Clean(directory)
	if _, err := os.Lstat(directory); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(err, fmt.Errorf("%s exists, expected the name of a new directory", directory))
	}
	status, err := console.Client.GetFreshStatus(ctx)
	if err != nil {
		return err
	}
	names := listStoringPartitions(status)
	results := make([]PartitionBackup, len(names))
	if err := backup.CreateAtomically(directory, func(stagingPath string) error {
		transfers, ctx := errgroup.WithContext(ctx) // They start together, so that they are of nearly the same moment.
		for index, name := range names {
			transfers.Go(func() (err error) {
				results[index], err = console.backUpPartition(ctx, listSources(status, name), stagingPath, name)
				results[index].Directory = filepath.Join(directory, backup.FormatDirectoryName(name))
				return err
			})
		}
		return transfers.Wait()
	}); err != nil {
		return err
	}
	return printResult(console, results, func(output io.Writer, results []PartitionBackup) {
		fmt.Fprintln(output, "DIRECTORY\tFROM\tSIZE\tDAMAGED ON ALL REPLICAS")
		for _, result := range results {
			writeText(output, "%s\t%s\t%.1f MiB\t%d\n", result.Directory, result.Replica, float64(result.ByteCount)/(1<<20), result.DamagedCount)
		}
	})
}

// listStoringPartitions returns the partitions that have not left, or one empty name. It includes those that seem to
// be joining, because an empty replica sees all of them that way.
func listStoringPartitions(status *admin.ClusterStatus) (names []string) {
	for _, listed := range status.Partitions {
		if listed.State != partition.Fenced.String() && listed.State != partition.Retired.String() {
			names = append(names, listed.Name)
		}
	}
	for _, replica := range status.Replicas {
		names = append(names, replica.Partition)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// listSources returns a partition's replicas in the order in which to try them.
func listSources(status *admin.ClusterStatus, name string) []admin.ReplicaHealth {
	rank := func(replica admin.ReplicaHealth) int {
		switch {
		case replica.State != admin.ReplicaReady:
			return 2
		case replica.Name != status.Replica:
			return 1
		}
		return 0
	}
	replicas := slices.DeleteFunc(slices.Clone(status.Replicas), func(replica admin.ReplicaHealth) bool {
		return replica.Partition != name
	})
	slices.SortStableFunc(replicas, func(left, right admin.ReplicaHealth) int { return rank(left) - rank(right) })
	return replicas
}

func (console Console) backUpPartition(
	ctx context.Context, sources []admin.ReplicaHealth, root, name string,
) (PartitionBackup, error) {
	directory := filepath.Join(root, backup.FormatDirectoryName(name))
	errs := []error{fmt.Errorf("no replica could supply %s", filepath.Base(directory))}
	for _, source := range sources {
		stream, err := console.Client.OpenBackup(ctx, source.Name)
		if err == nil {
			var summary backup.Summary
			summary, err = backup.Save(ctx, stream, directory)
			if stream.Close(); err == nil {
				return PartitionBackup{Replica: source.Name, Summary: summary}, nil
			}
		}
		_, isLocal := errors.AsType[*fs.PathError](err)
		if err := os.RemoveAll(directory); err != nil {
			return PartitionBackup{}, err
		}
		if refusal, _ := errors.AsType[*admin.Error](err); isLocal || ctx.Err() != nil || refusal != nil && refusal.Status < 500 {
			return PartitionBackup{}, err
		}
		errs = append(errs, fmt.Errorf("%s: %w", source.Name, err))
	}
	return PartitionBackup{}, errors.Join(errs...)
}
