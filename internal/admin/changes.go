package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/request"
)

const (
	// membershipTimeout bounds one call. The change continues afterwards, and the call may be repeated.
	membershipTimeout = 30 * time.Second
	// majorityTimeout outlasts the election after a silent failure.
	majorityTimeout = 4 * time.Second
)

// Settings is the body of the responses of /admin/v1/settings.
type Settings struct {
	// Version increases with every change of the schedulers.
	Version uint64 `json:"version"`
	// Schedulers holds the effective value of every live key, by model.
	Schedulers map[string]map[string]string `json:"schedulers"`
	Overrides  settings.Overrides           `json:"overrides"`
}

// Membership is the body of the responses of /admin/v1/replicas.
type Membership struct {
	Members []Member `json:"members"`
	// Removed is the member that a DELETE has removed. It is empty if the name was no member when the call began.
	Removed *Member `json:"removed,omitempty"`
}

// AddedMember is the body of POST /admin/v1/replicas.
type AddedMember struct {
	Member
	Partition string `json:"partition,omitempty"`
}

// readSettings needs a majority, because the local copy may lack a confirmed change.
func (server *Server) readSettings(call *http.Request) (*Settings, error) {
	if server.waitForMajority(call.Context(), 0, majorityTimeout) != nil {
		return nil, request.ErrUnavailable
	}
	server.options.Partitions.Poll(call.Context())
	return server.getSettings()
}

func (server *Server) getSettings() (*Settings, error) {
	overrides, version, err := server.options.Replica.GetLiveSettings()
	if err != nil {
		return nil, err
	}
	current := &Settings{Version: version, Schedulers: map[string]map[string]string{}, Overrides: settings.Overrides{}}
	layout := server.options.Partitions.GetView().Layout
	for model, changed := range overrides {
		current.Overrides[model] = settings.PoolOverrides{Scheduler: changed.Scheduler}
	}
	for _, pool := range server.options.Replica.ListPools() {
		current.Schedulers[pool.Model] = map[string]string{}
		for _, key := range config.ListLiveSchedulerKeys() {
			current.Schedulers[pool.Model][key] = pool.Scheduler.FormatValue(key)
		}
		current.Overrides[pool.Model] = settings.PoolOverrides{
			Scheduler: overrides[pool.Model].Scheduler,
			Servers:   controller.ListOverrides(pool.Servers, layout.FindPool(pool.Model), pool.DefaultSlotCount),
		}
	}
	current.Overrides.DeleteEmptyPools()
	return current, nil
}

func (server *Server) changeSettings(call *http.Request) (*Settings, error) {
	change, err := decodeBody[settings.Change](call)
	if err != nil {
		return nil, err
	}
	var models []string
	for _, pool := range server.options.Replica.ListPools() {
		models = append(models, pool.Model)
	}
	if err = change.Normalize(models); err == nil {
		err = server.storeChange(call.Context(), change, models)
	}
	if err != nil {
		return nil, err
	}
	server.options.Logger.Info("operator changed the live settings", "change", change, "client", call.RemoteAddr)
	server.statusCache.discardStatus()
	return server.getSettings()
}

// storeChange stores the part about servers first, because only that can be refused after Normalize.
func (server *Server) storeChange(ctx context.Context, change settings.Change, models []string) (err error) {
	if server.options.Partitions.GetName() == "" {
		if change.HasServerChanges() {
			_, err = server.options.Catalog.ChangeServers(ctx, controller.ServerChange{Change: change})
		}
		if err != nil {
			return err
		}
		return server.options.Router.UpdateSettings(ctx, settings.BuildUpdate(change, models))
	}
	if change.HasServerChanges() {
		err = server.changeDividedServers(ctx, change, models)
	}
	if err != nil || len(change.SetScheduler)+len(change.Reset) == 0 {
		return err
	}
	return server.changeSharedSchedulers(ctx, change, models)
}

func (server *Server) addLocalReplica(call *http.Request) (*Membership, error) {
	member, err := decodeBody[AddedMember](call)
	if err != nil {
		return nil, err
	}
	if name := server.options.Partitions.GetName(); member.Partition != name {
		return nil, newError(http.StatusBadRequest, "replica %.70q has partition %.70q, but replica %s was started with %q",
			member.Name, member.Partition, server.name, name)
	}
	valid, err := config.NormalizeReplica(config.Replica{Name: member.Name, Listen: member.ListenAddress, Peer: member.PeerAddress, Admin: member.AdminAddress})
	if err != nil {
		return nil, newError(http.StatusBadRequest, "%v", err)
	}
	return server.changeMembership(call, "add", member.Name, func(ctx context.Context) error {
		return server.options.Node.AddMember(ctx, replication.Member(NewMember(valid)))
	})
}

// NewMember converts an entry of the configuration's replica list.
func NewMember(replica config.Replica) Member {
	return Member{Name: replica.Name, ListenAddress: replica.Listen, PeerAddress: replica.Peer, AdminAddress: replica.Admin}
}

// removeLocalReplica ignores the name's letter case. It looks the name up after the read barrier of changeMembership.
func (server *Server) removeLocalReplica(call *http.Request) (*Membership, error) {
	name := call.PathValue("name")
	var removed Member
	membership, err := server.changeMembership(call, "remove", name, func(ctx context.Context) error {
		for _, member := range server.options.Node.GetMembers() {
			if member.Name == name || removed.Name == "" && strings.EqualFold(member.Name, name) {
				removed = Member(member)
			}
		}
		return server.options.Node.RemoveMember(ctx, cmp.Or(removed.Name, name))
	})
	if err != nil {
		return nil, err
	}
	membership.Removed = &removed
	return membership, nil
}

func (server *Server) changeMembership(call *http.Request, operation, name string, change func(context.Context) error) (*Membership, error) {
	server.options.Logger.Info("operator requested a membership change", "operation", operation, "member", name, "client", call.RemoteAddr)
	ctx, cancel := context.WithTimeout(call.Context(), membershipTimeout)
	defer cancel()
	defer server.statusCache.discardStatus()
	if server.waitForMajority(ctx, 0, majorityTimeout) != nil {
		return nil, request.ErrUnavailable
	}
	if err := server.options.Executor.WaitUntilBodiesReplicated(ctx); err != nil {
		return nil, err
	}
	if err := change(ctx); errors.Is(err, context.DeadlineExceeded) {
		return nil, newError(http.StatusGatewayTimeout, "the change is still in progress; repeat the call to wait for it")
	} else if err != nil {
		return nil, err
	}
	membership := &Membership{}
	for _, member := range server.options.Node.GetMembers() {
		membership.Members = append(membership.Members, Member(member))
	}
	return membership, nil
}
