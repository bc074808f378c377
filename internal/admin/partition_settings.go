package admin

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
)

const (
	// ownerTimeout covers a hand-over, during which a server belongs to no partition's catalog.
	ownerTimeout = 8 * time.Second
	// propagationTimeout bounds the wait for the other partitions to store a setting. They do so later anyway.
	propagationTimeout = 2 * time.Second
)

func (server *Server) changeLocalServers(call *http.Request) (controller.ChangeResult, error) {
	change, err := decodeBody[controller.ServerChange](call)
	if err != nil {
		return controller.ChangeResult{}, err
	}
	defer server.statusCache.discardStatus()
	return server.options.Catalog.ChangeServers(call.Context(), change)
}

// changeDividedServers has the owners of the servers check a normalized change, and then apply it. So a change is
// refused as a whole, but the failure of a partition can leave a part of it stored.
func (server *Server) changeDividedServers(ctx context.Context, change settings.Change, models []string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*ownerTimeout)
	defer cancel()
	models, _ = change.SelectModels(models)
	request := controller.ServerChange{Change: change, AllowsUnknownServers: true, IsDryRun: true}
	foundURLs, err := server.sendToOwners(ctx, request, models)
	if err != nil {
		return err
	}
	if err := change.CheckKnownServers(foundURLs); err != nil {
		return fmt.Errorf("%w: %w", settings.ErrInvalidChange, err)
	}
	request.IsDryRun = false
	_, err = server.sendToOwners(ctx, request, models)
	server.options.Partitions.Poll(ctx)
	return err
}

// sendToOwners repeats change until each server that it names has been with a partition that has applied it.
func (server *Server) sendToOwners(
	ctx context.Context, change controller.ServerChange, models []string,
) (foundURLs []string, err error) {
	pending := map[controller.ServerKey]bool{}
	for _, model := range models {
		for _, url := range change.ListURLs() {
			pending[controller.ServerKey{Model: model, URL: url}] = true
		}
	}
	for deadline := time.Now().Add(ownerTimeout); ; {
		names := server.listOwners(pending)
		if slices.Contains(change.Reset, settings.ResetServers) {
			names = server.options.Partitions.ListNames()
		}
		for _, reply := range callPartitions[controller.ChangeResult](ctx, server, names,
			newForwardedCall(http.MethodPost, "servers", change)) {
			if reply.err != nil {
				return nil, reply.err
			}
			foundURLs = append(foundURLs, reply.result.FoundURLs...)
			for _, owned := range reply.result.OwnedServers {
				delete(pending, owned)
			}
		}
		if len(pending) == 0 {
			return foundURLs, nil
		}
		if time.Now().After(deadline) || !timing.Sleep(ctx, pollInterval) {
			return nil, newError(http.StatusServiceUnavailable,
				"no partition has taken over %s; see `lengthwise status`", formatQuantity(len(pending), "server"))
		}
	}
}

func (server *Server) listOwners(servers map[controller.ServerKey]bool) (names []string) {
	layout := server.options.Partitions.GetView().Layout
	for key := range servers {
		if pool := layout.FindPool(key.Model); pool != nil {
			if owner := layout.Members[pool.FindOwner(key.URL)]; !owner.HasLeft() && !slices.Contains(names, owner.Name) {
				names = append(names, owner.Name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// changeSharedSchedulers stores the change in this partition's layout, from which even one that is down now gets it.
func (server *Server) changeSharedSchedulers(ctx context.Context, change settings.Change, models []string) error {
	partitions := server.options.Partitions
	partitions.Poll(ctx)
	current, _ := partitions.GetView().Layout.ListSettings()
	values := settings.NewOverrides(current).ListSchedulerChanges(change, models)
	if err := partitions.ChangeLayout(ctx, partition.Change{Settings: values}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, propagationTimeout)
	defer cancel()
	_, version := server.options.Catalog.GetCatalog().GetLayout().ListSettings()
	for slices.ContainsFunc(partitions.GetView().Partitions, func(status partition.Status) bool {
		if !status.IsReachable {
			return false
		}
		_, published := status.Summary.Layout.ListSettings()
		return published < version
	}) && timing.Sleep(ctx, pollInterval) {
	}
	return nil
}
