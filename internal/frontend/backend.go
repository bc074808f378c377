package frontend

import (
	"cmp"
	"errors"
	"slices"

	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/partition/routing"
	"lengthwise/internal/router/remote"
)

var errNoPartition = errors.New("no partition has answered")

// backend implements api.Backend for a cluster with or without partitions, because it can gain them at any time. Both
// ways reach partition 0 through one remote.Backend, so a call may begin in one and end in the other.
type backend struct {
	api.Selector
	frontend *frontend
	// whole is the only partition of a cluster that names none.
	whole   *remote.Backend
	watcher *partitionservice.Watcher
	routing *routing.Backend
}

// newBackend requires settings. The caller must run the watcher.
func newBackend(frontend *frontend) *backend {
	watcher := partitionservice.NewWatcher(partitionservice.WatcherOptions{
		GetLink:      func() partitionservice.Link { return frontend.links },
		ListReplicas: func() map[string][]string { return frontend.settings.Load().namesByPartition },
	})
	created := &backend{
		frontend: frontend, whole: frontend.remotes.GetBackend(0), watcher: watcher,
		routing: routing.New(routing.Options{
			GetView:   watcher.GetView,
			GetRemote: func(number uint8) routing.Partition { return frontend.remotes.GetBackend(number) },
		}),
	}
	created.Selector = created.selectStorage
	return created
}

func (backend *backend) hasPartitions() bool { return backend.frontend.settings.Load().HasPartitions }

func (backend *backend) selectStorage() api.Storage {
	if backend.hasPartitions() {
		return backend.routing
	}
	return backend.whole
}

// CheckReady returns nil if some partition can accept and run a request.
func (backend *backend) CheckReady() error {
	return cmp.Or(backend.checkDraining(), backend.checkAnyPartition((*remote.Backend).CheckReady))
}

// checkRoutable is CheckReady without the generation servers.
func (backend *backend) checkRoutable() error {
	return cmp.Or(backend.checkDraining(), backend.checkAnyPartition((*remote.Backend).CheckRoutable))
}

func (backend *backend) checkDraining() error {
	if backend.frontend.isDraining.Load() {
		return errDraining
	}
	return nil
}

func (backend *backend) checkAnyPartition(check func(*remote.Backend) error) error {
	if !backend.hasPartitions() {
		return check(backend.whole)
	}
	err := errNoPartition
	for _, status := range backend.watcher.GetView().Partitions {
		if status.IsReachable {
			if err = check(backend.frontend.remotes.GetBackend(status.Number)); err == nil {
				break
			}
		}
	}
	return err
}

// listReplicas returns the names of the replicas that may have a server of model.
func (backend *backend) listReplicas(model string) (names []string) {
	current := backend.frontend.settings.Load()
	if !current.HasPartitions {
		for _, replica := range current.Replicas {
			names = append(names, replica.Name)
		}
	}
	for _, status := range backend.watcher.GetView().Partitions {
		if pool := status.Summary.FindPool(model); status.IsReachable && pool != nil && pool.SlotCount > 0 {
			names = append(names, current.namesByPartition[status.Name]...)
		}
	}
	return names
}

// buildAnnouncement names no member and no leader, so a proxy stays with the front ends that it was given. It describes
// the partitions, so that the proxy's keys need no claim.
func (backend *backend) buildAnnouncement() directory.Announcement {
	options, current := &backend.frontend.options, backend.frontend.settings.Load()
	view := directory.Directory{KeepAliveInterval: backend.frontend.fixedSettings.Streams.KeepAlive}
	if current.HasPartitions {
		backend.routing.DescribePartitions(&view, func(number uint8) []int {
			return slices.Repeat([]int{-1}, backend.frontend.remotes.GetBackend(number).GetShardCount())
		})
	}
	announcement := view.BuildAnnouncement(directory.ComputeMemberID(options.HostName, options.ListenAddress))
	announcement.ClusterID = current.ClusterID
	return announcement
}
