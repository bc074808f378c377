package adminclient

import (
	"context"
	"io"

	"lengthwise/internal/admin"
)

// FinalizeUpgrade raises the cluster version and prints it.
func (console Console) FinalizeUpgrade(ctx context.Context) error {
	versions, err := console.Client.FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	return printResult(console, versions, func(output io.Writer, versions *admin.Versions) {
		writeText(output, "The cluster version is %d. Builds that do not support it can no longer start on its data.\n",
			versions.ClusterVersion)
	})
}
