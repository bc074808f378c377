package adminclient

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"lengthwise/internal/admin"
)

// FoundCluster founds the cluster and prints its ID.
func (console Console) FoundCluster(ctx context.Context, startTimeout time.Duration) error {
	founding, err := console.Client.FoundCluster(ctx, startTimeout)
	if err != nil {
		return err
	}
	return printResult(console, founding, func(output io.Writer, founding *admin.Founding) {
		if founding.IsNew {
			writeText(output, "Founded cluster %s.\n", founding.ClusterID)
		} else {
			writeText(output, "Cluster %s is already founded. Nothing was changed.\n", founding.ClusterID)
		}
	})
}

// ReleaseReplicas releases the waiting replicas and prints each member's result. It fails if one still waits.
func (console Console) ReleaseReplicas(ctx context.Context) error {
	release, err := console.Client.ReleaseReplicas(ctx)
	if err == nil {
		err = printResult(console, release, writeRelease)
	}
	isWaiting := func(replica admin.ReplicaRelease) bool { return replica.WaitReason != "" }
	if err == nil && slices.ContainsFunc(release.Replicas, isWaiting) {
		return errors.New("some replicas still wait; a release needs a running majority whose disks are neither empty " +
			"nor known to be old")
	}
	return err
}

func writeRelease(output io.Writer, release *admin.ClusterRelease) {
	for _, replica := range release.Replicas {
		result := "was not waiting"
		switch {
		case replica.Error != "":
			result = "no answer: " + replica.Error
		case replica.WaitReason != "":
			result = "not released: " + replica.WaitReason
		case replica.WasWaiting:
			result = "released"
		}
		writeText(output, "%s\t%s\n", replica.Name, result)
	}
}
