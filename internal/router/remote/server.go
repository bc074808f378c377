package remote

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
)

// statusInterval bounds the time that a client takes to learn of a new leader. An unchanged status is not sent.
const statusInterval = 50 * time.Millisecond

var errNotServing = fmt.Errorf("the replica serves no partition: %w", request.ErrUnavailable)

// Replica is the part of router.Router that a Server uses.
type Replica interface {
	GetShardCount() int
	GetShardRoute(shard int) router.ShardRoute
	ForwardCommand(ctx context.Context, sender string, command *executor.Command) *executor.Reply
	FindKeys(ctx context.Context, digests []byte) (states []byte)
	Get(ctx context.Context, caller string, id request.ID) (request.View, error)
	CheckStored(ctx context.Context, caller string, id request.ID) error
	SubscribeRemotely(ctx context.Context, caller string, id request.ID) (request.Subscription, error)
	GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error)
	RecordPoll(ctx context.Context, summary *request.Summary)
	Cancel(ctx context.Context, caller string, id request.ID) error
	Release(ctx context.Context, caller string, id request.ID) error
	Delete(ctx context.Context, caller string, id request.ID) error
	AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool)
	GetDeliveryClaim(id request.ID) string
	AdoptDelivery(id request.ID, claim string) bool
	EndDelivery(id request.ID, isDelivered bool)
	WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error
	QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error)
}

// ServerOptions configures a Server. All fields are required.
type ServerOptions struct {
	Replica Replica
	// Transports have not been started.
	Transports []*transport.Transport
	// GetPartition is router.Options.GetPartition.
	GetPartition func() (uint8, bool)
	// CheckReady and CheckRoutable are api.Backend.CheckReady and api.Options.CheckReplicaReady.
	CheckReady, CheckRoutable func() error
}

// Server serves one replica's partition to the clients that have a link to it.
type Server struct {
	options ServerOptions
	stop    context.CancelFunc
	workers sync.WaitGroup

	mutex    sync.Mutex
	sessions map[transport.Link]*serverSession
	// status is the encoded Status that every session has been sent.
	status []byte
}

// NewServer registers the server's handlers. The transports must be closed before the server.
func NewServer(options ServerOptions) *Server {
	ctx, stop := context.WithCancel(context.Background())
	server := &Server{options: options, stop: stop, sessions: map[transport.Link]*serverSession{}}
	for _, links := range options.Transports {
		links.HandleLinks(transport.KindRemoteControl, server.openSession)
		links.HandleCall(transport.KindRemoteCall, func(ctx context.Context, from string, payload []byte) ([]byte, error) {
			return server.handleCall(ctx, links.GetNetwork(), from, payload)
		})
	}
	server.workers.Go(func() { timing.RunPeriodically(ctx, statusInterval, server.publishStatus) })
	return server
}

// Close waits until every session has released its subscriptions.
func (server *Server) Close() {
	server.stop()
	server.workers.Wait()
}

func (server *Server) openSession(link transport.Link) (handleControl func([]byte)) {
	session := newServerSession(server, link)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	server.refreshStatusLocked()
	server.sessions[link] = session
	session.sender.sendStatus(server.status)
	server.workers.Go(func() {
		<-link.GetContext().Done()
		session.releaseHolds()
		server.mutex.Lock()
		defer server.mutex.Unlock()
		delete(server.sessions, link)
	})
	return session.handleControl
}

func (server *Server) publishStatus() {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	if len(server.sessions) > 0 {
		server.refreshStatusLocked()
	}
}

func (server *Server) refreshStatusLocked() {
	if status := transport.MustMarshal(server.buildStatus()); !bytes.Equal(status, server.status) {
		server.status = status
		for _, session := range server.sessions {
			session.sender.sendStatus(status)
		}
	}
}

func (server *Server) buildStatus() *Status {
	options := &server.options
	partition, isServing := options.GetPartition()
	if !isServing {
		return &Status{}
	}
	status := &Status{
		Partition:        uint32(partition),
		UnreadyReason:    encodeFailure(options.CheckReady()).GetMessage(),
		UnroutableReason: encodeFailure(options.CheckRoutable()).GetMessage(),
	}
	for shard := range options.Replica.GetShardCount() {
		route := options.Replica.GetShardRoute(shard)
		status.Shards = append(status.Shards,
			&ShardStatus{IsCurrent: route.IsCurrent, IsLeader: route.IsLeader, Term: route.Term})
	}
	return status
}

func (server *Server) handleCall(
	ctx context.Context, network transport.Network, from string, payload []byte,
) ([]byte, error) {
	var call Call
	if err := call.UnmarshalVTUnsafe(payload); err != nil {
		return nil, fmt.Errorf("decode call from %s: %w", from, err)
	}
	if err := server.checkCall(&call, network); err != nil {
		return nil, fmt.Errorf("call from %s: %w", from, err)
	}
	var answer Answer
	answer.Failure = encodeFailure(server.runCall(ctx, from, &call, &answer))
	return answer.MarshalVT()
}

func (server *Server) runCall(ctx context.Context, from string, call *Call, answer *Answer) (err error) {
	replica := server.options.Replica
	if _, isServing := server.options.GetPartition(); !isServing {
		return errNotServing
	}
	switch operation := call.Operation.(type) {
	case *Call_Command:
		answer.Reply = server.runCommand(ctx, from, operation.Command)
		if answer.Reply.Status == executor.ReplyStatus_REFUSED {
			answer.Survival = operation.Command.GetSubmit().GetSpec().GetSurvival()
		}
	case *Call_Cancel:
		err = replica.Cancel(ctx, operation.Cancel.Caller, request.ID(operation.Cancel.Id))
	case *Call_Release:
		err = replica.Release(ctx, operation.Release.Caller, request.ID(operation.Release.Id))
	case *Call_Delete:
		err = replica.Delete(ctx, operation.Delete.Caller, request.ID(operation.Delete.Id))
	case *Call_CheckStored:
		err = replica.CheckStored(ctx, operation.CheckStored.Caller, request.ID(operation.CheckStored.Id))
	case *Call_GetKeptBody:
		answer.Body, err = replica.GetKeptBody(ctx, operation.GetKeptBody.Caller, request.ID(operation.GetKeptBody.Id))
	case *Call_RecordPoll:
		replica.RecordPoll(ctx, operation.RecordPoll)
	case *Call_FindKeys:
		answer.KeyStates = replica.FindKeys(ctx, operation.FindKeys)
	case *Call_WriteObjects:
		err = replica.WriteObjects(ctx, operation.WriteObjects)
	case *Call_QueryObjects:
		answer.Objects, err = replica.QueryObjects(ctx, operation.QueryObjects)
	case *Call_AttachRetry:
		if session := server.findSession(transport.GetLink(ctx)); session != nil {
			answer.Hold = session.attachRetry(ctx, operation.AttachRetry)
		}
	}
	return err
}

func (server *Server) runCommand(ctx context.Context, from string, command *executor.Command) *executor.Reply {
	// The prefix keeps a client from passing for a replica of this partition, whatever name it has chosen.
	reply := server.options.Replica.ForwardCommand(ctx, "remote "+from, command)
	if reply.Status == executor.ReplyStatus_NOT_LEADER {
		server.publishStatus()
	}
	return reply
}

func (server *Server) findSession(link transport.Link) *serverSession {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return server.sessions[link]
}

// checkCall keeps a malformed or forbidden call from the router, which trusts its arguments.
func (server *Server) checkCall(call *Call, network transport.Network) error {
	var isValid bool
	switch operation := call.Operation.(type) {
	case *Call_Command:
		isValid = isPermitted(operation.Command, network)
	case *Call_Cancel, *Call_Release, *Call_Delete, *Call_CheckStored, *Call_GetKeptBody:
		target := cmp.Or(call.GetCancel(), call.GetRelease(), call.GetDelete(), call.GetCheckStored(), call.GetGetKeptBody())
		isValid = isID(target.GetId())
	case *Call_RecordPoll:
		summary := operation.RecordPoll
		isValid = summary.GetSpec() != nil && isID(summary.Id) &&
			request.ID(summary.Id).Shard() < server.options.Replica.GetShardCount()
	case *Call_FindKeys:
		isValid = len(operation.FindKeys)%router.DigestSize == 0
	case *Call_WriteObjects:
		isValid = operation.WriteObjects.IsValid(server.options.Replica.GetShardCount())
	case *Call_QueryObjects:
		isValid = operation.QueryObjects != nil && (len(operation.QueryObjects.Id) == 0 || isID(operation.QueryObjects.Id))
	case *Call_AttachRetry:
		isValid = operation.AttachRetry != nil
	}
	if !isValid {
		return errors.New("the operation is malformed, or reserved to the partition's replicas")
	}
	return nil
}

// isPermitted admits the commands that the client API needs. The others change settings or skip the check of the caller.
func isPermitted(command *executor.Command, network transport.Network) bool {
	switch operation := command.GetOperation().(type) {
	case *executor.Command_Submit:
		accept := operation.Submit
		return accept.GetSpec() != nil && isID(accept.Id) && request.ID(accept.Id).Shard() == int(command.Shard) &&
			(len(accept.KeyDigest) == 0 || isDigest(accept.KeyDigest))
	case *executor.Command_Forward:
		return isID(operation.Forward.GetId()) && operation.Forward.GetSpec().GetEndpoint().IsForwarded()
	case *executor.Command_FindKey:
		return isDigest(operation.FindKey)
	case *executor.Command_LookUpKey:
		return isDigest(operation.LookUpKey.GetKeyDigest())
	case *executor.Command_ClaimKey:
		return network == transport.PartitionNetwork && isDigest(operation.ClaimKey.GetKeyDigest())
	default:
		return false
	}
}

func isDigest(encoded []byte) bool { return len(encoded) == len(request.KeyDigest{}) }
