package admin

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/config"
	"lengthwise/internal/request"
)

// forwardingTimeout outlasts every call that a partition answers.
const forwardingTimeout = membershipTimeout + 10*time.Second

// callAllPartitions posts an empty body to every partition that has not left.
func callAllPartitions[Result any](server *Server, call *http.Request, path string) []partitionReply[Result] {
	ctx, cancel := context.WithTimeout(call.Context(), forwardingTimeout)
	defer cancel()
	server.options.Logger.Info("operator called all partitions", "path", path, "client", call.RemoteAddr)
	return callPartitions[Result](ctx, server, server.options.Partitions.ListNames(), newForwardedCall(http.MethodPost, path, nil))
}

// foundPartitions founds each partition that is no member yet, and waits until all have a number. A call that fails
// may have founded some of them. The replicas then still ask for init, and the next call founds the others.
func (server *Server) foundPartitions(call *http.Request) (Founding, error) {
	ctx, cancel := context.WithTimeout(call.Context(), 2*foundingTimeout)
	defer cancel()
	partitions := server.options.Partitions
	partitions.Poll(ctx)
	if err := partitions.CheckMemberData(); err != nil {
		return Founding{}, newError(http.StatusGatewayTimeout, "%v", err)
	}
	names := slices.DeleteFunc(partitions.ListConfiguredNames(), partitions.IsFounded)
	replies := callPartitions[Founding](ctx, server, names, newForwardedCall(http.MethodPost, "init", nil))
	if findFirstError(replies) != nil {
		partitions.Poll(ctx) // A replica that restarted during its partition's founding refuses, although that succeeded.
	}
	var founding Founding
	for _, reply := range replies {
		switch {
		case reply.err == nil || partitions.IsFounded(reply.name):
			founding.IsNew = founding.IsNew || reply.result.IsNew
		case findErrorStatus(reply.err) == http.StatusServiceUnavailable:
			return founding, newError(http.StatusGatewayTimeout, "the founding is incomplete: %v", reply.err)
		default:
			return founding, reply.err
		}
	}
	founding.IsNew = founding.IsNew || partitions.CheckAllMembers() != nil
	for err := partitions.CheckAllMembers(); err != nil; err = partitions.CheckAllMembers() {
		if !timing.Sleep(ctx, pollInterval) {
			return founding, newError(http.StatusGatewayTimeout, "%v", err)
		}
	}
	founding.ClusterID = partitions.GetView().Layout.Members[0].ClusterID
	return founding, nil
}

func (server *Server) releasePartitions(call *http.Request) (*ClusterRelease, error) {
	release := &ClusterRelease{}
	for _, reply := range callAllPartitions[ClusterRelease](server, call, "release") {
		if release.Replicas = append(release.Replicas, reply.result.Replicas...); reply.err != nil {
			for _, name := range server.options.Partitions.ListReplicas(reply.name) {
				release.Replicas = append(release.Replicas, ReplicaRelease{Name: name, Error: reply.err.Error()})
			}
		}
	}
	return release, nil
}

// reloadPartitions selects the partitions before any reload, so it omits one that the new file adds.
func (server *Server) reloadPartitions(call *http.Request) (*ClusterReload, error) {
	reload := &ClusterReload{}
	for _, reply := range callAllPartitions[ClusterReload](server, call, "reload") {
		if reload.Replicas = append(reload.Replicas, reply.result.Replicas...); reply.err != nil {
			for _, name := range server.options.Partitions.ListReplicas(reply.name) {
				reload.Replicas = append(reload.Replicas, ReplicaReload{name, ReloadResult{Error: "no result: " + reply.err.Error()}})
			}
		}
	}
	return reload, nil
}

func (server *Server) finalizePartitions(call *http.Request) (Versions, error) {
	return server.getVersions(), findFirstError(callAllPartitions[Versions](server, call, "upgrade/finalize"))
}

// addPartitionReplica takes the partition from this replica's configuration unless the call names it.
func (server *Server) addPartitionReplica(call *http.Request) (*Membership, error) {
	added, err := decodeBody[AddedMember](call)
	if err != nil {
		return nil, err
	}
	names := server.options.Partitions.ListNames()
	added.Partition = strings.ToLower(added.Partition)
	isAdded := func(listed config.Replica) bool { return strings.EqualFold(listed.Name, added.Name) }
	for _, name := range names {
		if len(names) == 1 || slices.ContainsFunc(server.options.Replica.ListReplicas(name), isAdded) {
			added.Partition = cmp.Or(added.Partition, name)
		}
	}
	if !slices.Contains(names, added.Partition) {
		return nil, newError(http.StatusBadRequest, "replica %.70q has partition %.70q, expected one of %q",
			added.Name, added.Partition, names)
	}
	return callPartition[*Membership](call.Context(), server, added.Partition,
		newForwardedCall(http.MethodPost, "replicas", added))
}

// removePartitionReplica asks every partition, because the configuration may no longer show which one has the replica.
func (server *Server) removePartitionReplica(call *http.Request) (*Membership, error) {
	forwarded := newForwardedCall(http.MethodDelete, "replicas/"+url.PathEscape(call.PathValue("name")), nil)
	replies := callPartitions[Membership](call.Context(), server, server.options.Partitions.ListNames(), forwarded)
	membership, err := &Membership{Removed: &Member{}}, findFirstError(replies)
	for _, reply := range replies {
		if removed := reply.result.Removed; removed != nil && removed.Name != "" {
			return &reply.result, nil
		}
		if reply.err != nil && findErrorStatus(reply.err) != http.StatusServiceUnavailable {
			err = reply.err
		}
		membership.Members = append(membership.Members, reply.result.Members...)
	}
	return membership, err
}

func (server *Server) getPartitionTimeline(call *http.Request) (*Timeline, error) {
	id, isValid := request.ParseID(strings.TrimSpace(call.PathValue("id")))
	members := server.options.Partitions.GetView().Layout.ListMembers()
	if !isValid || int(id.Partition()) >= len(members) {
		return server.getLocalTimeline(call)
	}
	member := members[id.Partition()]
	if member.HasLeft() {
		return nil, newError(http.StatusGone, "the request belongs to partition %s, which is %s", member.Name, member.State)
	}
	return callPartition[*Timeline](call.Context(), server, member.Name,
		newForwardedCall(http.MethodGet, "requests/"+id.String(), nil))
}

// listAllPaused omits the partitions that do not answer, as listLocalPaused needs no majority either.
func (server *Server) listAllPaused(call *http.Request) (PausedRequests, error) {
	ctx, cancel := context.WithTimeout(call.Context(), majorityTimeout)
	defer cancel()
	paused := PausedRequests{Requests: []PausedRequest{}}
	for _, reply := range callPartitions[PausedRequests](ctx, server, server.options.Partitions.ListNames(),
		newForwardedCall(http.MethodGet, "paused?"+call.URL.Query().Encode(), nil)) {
		if reply.err != nil && findErrorStatus(reply.err) != http.StatusServiceUnavailable &&
			!errors.Is(reply.err, context.DeadlineExceeded) {
			return paused, reply.err
		}
		paused.Count, paused.Requests = paused.Count+reply.result.Count, append(paused.Requests, reply.result.Requests...)
	}
	slices.SortStableFunc(paused.Requests, func(left, right PausedRequest) int { return cmp.Compare(right.Pause, left.Pause) })
	paused.Requests = paused.Requests[:min(len(paused.Requests), maxListedCount)]
	return paused, nil
}
