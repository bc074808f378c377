package adminclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"lengthwise/internal/admin"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/scheduling/cell"
)

// ServerRow is one line of `server list`.
type ServerRow struct {
	Model string `json:"model"`
	cell.ServerStatus
	// Profile is the ID of the profile of a server in service, and Reason tells why another is not.
	Profile string `json:"profile,omitempty"`
	Reason  string `json:"reason,omitempty"`
	// Prefill and TokenInterval are the server's recent means in milliseconds, or 0 without samples.
	Prefill       float64 `json:"prefill_ms,omitempty"`
	TokenInterval float64 `json:"token_interval_ms,omitempty"`
}

// listServerRows returns the servers of model, or of every pool if model is empty, removed pools with requests included.
func listServerRows(status *admin.ClusterStatus, model string) []ServerRow {
	rows := []ServerRow{}
	for _, pool := range slices.Concat(status.Pools, status.RemovedPools) {
		if table := pool.Servers; model == "" || model == pool.Model {
			for index, url := range table.URLs {
				row := ServerRow{Model: pool.Model, ServerStatus: table.GetServer(index), Reason: table.Reasons[url]}
				row.Prefill, row.TokenInterval = table.Prefill[index], table.TokenInterval[index]
				if profileIndex := table.ProfileIndexes[index]; profileIndex >= 0 {
					row.Profile = pool.Profiles[profileIndex].ID
				}
				rows = append(rows, row)
			}
		}
	}
	return rows
}

func writeServers(output io.Writer, rows []ServerRow) {
	fmt.Fprintln(output, "MODEL\tSERVER\tSTATE\tSHORT\tLONG\tFREE\tBLOCKED\tDOWN\tPREFILL\tPER TOKEN\tPROFILE\tREASON")
	for _, row := range rows {
		writeText(output, "%s\t%s\t%s\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%.8s\t%s\n", row.Model, row.URL, row.State,
			row.Short, row.Long, row.Free, row.Blocked, row.Down,
			formatSample(row.Prefill), formatSample(row.TokenInterval),
			cmp.Or(row.Profile, "-"), cmp.Or(row.Reason, "-"))
	}
}

// ListServers prints the servers of model, or of every pool if model is empty.
func (console Console) ListServers(ctx context.Context, model string) error {
	status, err := console.Client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if model != "" && !slices.ContainsFunc(status.Pools, func(pool admin.PoolStatus) bool { return pool.Model == model }) {
		return fmt.Errorf("unknown model %q", model)
	}
	err = printResult(console, listServerRows(status, model), writeServers)
	for _, pool := range slices.Concat(status.Pools, status.RemovedPools) {
		if err == nil && pool.IsIncomplete && (model == "" || model == pool.Model) {
			err = fmt.Errorf("a cell of model %q did not answer or is recovering, so busy servers and slots may be missing", pool.Model)
		}
		if err == nil && len(pool.UnreportedBuckets) > 0 && (model == "" || model == pool.Model) {
			err = fmt.Errorf("a partition with servers of model %q is down, so they may be missing", pool.Model)
		}
	}
	return err
}

// AddServers adds servers or ends their drain, and prints them once they have been examined.
// slots may be 0 for the default.
func (console Console) AddServers(ctx context.Context, model string, urls []string, slots int) error {
	rows, err := console.changeServers(ctx, settings.Change{Model: model, AddServers: urls, Slots: slots}, func(row ServerRow) bool {
		return row.State == admin.ServerUnknown || row.State == cell.ServerDraining ||
			row.State == admin.ServerPending && row.Reason == ""
	})
	if err != nil {
		return err
	}
	return printResult(console, rows, writeServers)
}

// DrainServers stops new work for servers, and prints them once their last generation has ended.
func (console Console) DrainServers(ctx context.Context, model string, urls []string) error {
	rows, err := console.changeServers(ctx, settings.Change{Model: model, DrainServers: urls}, func(row ServerRow) bool {
		return row.State != cell.ServerDraining || row.Short+row.Long+row.Blocked > 0
	})
	if err != nil {
		return err
	}
	return printResult(console, rows, writeServers)
}

// RemoveServers removes servers, and returns once their last generation has ended.
func (console Console) RemoveServers(ctx context.Context, model string, urls []string) error {
	if _, err := console.changeServers(ctx, settings.Change{Model: model, RemoveServers: urls}, func(ServerRow) bool { return true }); err != nil {
		return err
	}
	return printResult(console, urls, func(output io.Writer, urls []string) {
		for _, url := range urls {
			writeText(output, "Removed server %s\n", url)
		}
	})
}

// changeServers stores change, waits until no server that it names is pending, and returns those servers.
func (console Console) changeServers(ctx context.Context, change settings.Change, isPending func(ServerRow) bool) (rows []ServerRow, err error) {
	urls, err := settings.NormalizeURLs(slices.Concat(change.AddServers, change.DrainServers, change.RemoveServers))
	if err == nil {
		_, err = console.Client.ChangeSettings(ctx, change)
	}
	if err != nil {
		return nil, err
	}
	_, err = console.Client.WaitForStatus(ctx, func(status *admin.ClusterStatus) bool {
		rows = slices.DeleteFunc(listServerRows(status, change.Model), func(row ServerRow) bool { return !slices.Contains(urls, row.URL) })
		return !slices.ContainsFunc(rows, isPending) && !slices.ContainsFunc(status.Pools, func(pool admin.PoolStatus) bool {
			return pool.IsIncomplete || cmp.Or(change.Model, pool.Model) == pool.Model && slices.ContainsFunc(urls, pool.IsUnreported)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("the change is stored and continues, see `server list`; waiting for it failed: %w", err)
	}
	return rows, nil
}
