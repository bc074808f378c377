package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"lengthwise/internal/admin"
)

// ReloadReplicas makes every replica reload and prints the results. It fails unless each has applied all of its files.
func (console Console) ReloadReplicas(ctx context.Context) error {
	reload, err := console.Client.Reload(ctx)
	if err == nil {
		err = printResult(console, reload, writeReload)
	}
	if err != nil {
		return err
	}
	incompleteCount := 0
	for _, replica := range reload.Replicas {
		if describeReloadProblem(replica.ReloadResult) != "" {
			incompleteCount++
		}
	}
	if incompleteCount > 0 {
		return fmt.Errorf("%d of %d replicas have not applied all changes", incompleteCount, len(reload.Replicas))
	}
	return nil
}

func writeReload(output io.Writer, reload *admin.ClusterReload) {
	for _, replica := range reload.Replicas {
		writeText(output, "%s\t%s\n", replica.Name, cmp.Or(describeReloadProblem(replica.ReloadResult), "reloaded"))
	}
}

// describeReloadProblem returns "" if the replica runs what its files hold.
func describeReloadProblem(result admin.ReloadResult) string {
	switch {
	case result.Error != "":
		return "reload failed: " + strings.ReplaceAll(result.Error, "\n", "; ")
	case len(result.RestartKeys) > 0:
		return "needs a restart for " + strings.Join(result.RestartKeys, ", ")
	}
	return ""
}
