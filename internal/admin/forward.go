package admin

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"lengthwise/internal/cluster/transport"
)

// forwardedCall is a call that a replica of another partition answers for its own partition alone. Its JSON, and the
// encoding of forwardedReply, are part of the peer format.
type forwardedCall struct {
	Method string `json:"method"`
	// Path follows /admin/v1/, and may have a query.
	Path string          `json:"path"`
	Body json.RawMessage `json:"body,omitempty"`
}

// forwardedReply implements http.ResponseWriter.
type forwardedReply struct {
	Status int
	Body   []byte
}

// encode appends the status to the body, which as a member of a JSON object would be parsed three more times.
func (reply *forwardedReply) encode() []byte {
	return binary.BigEndian.AppendUint16(reply.Body, uint16(reply.Status))
}

func decodeForwardedReply(payload []byte) (*forwardedReply, error) {
	bodySize := len(payload) - 2
	if bodySize < 0 {
		return nil, fmt.Errorf("reply to a forwarded admin call has %d bytes, expected at least 2", len(payload))
	}
	return &forwardedReply{int(binary.BigEndian.Uint16(payload[bodySize:])), payload[:bodySize]}, nil
}

func (reply *forwardedReply) Header() http.Header { return http.Header{} }

func (reply *forwardedReply) WriteHeader(status int) { reply.Status = status }

func (reply *forwardedReply) Write(data []byte) (int, error) {
	reply.Body = append(reply.Body, data...)
	return len(data), nil
}

func newForwardedCall(method, path string, body any) forwardedCall {
	encoded, _ := json.Marshal(body) // The bodies have only strings, integers and Booleans.
	return forwardedCall{Method: method, Path: path, Body: encoded}
}

// buildPartitionHandler serves the calls that concern only this replica's partition.
func (server *Server) buildPartitionHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /status", serveJSON(server.getPartitionReport))
	mux.Handle("GET /demand", serveJSON(server.getSharedDemand))
	mux.Handle("GET /requests/{id}", serveJSON(server.getLocalTimeline))
	mux.Handle("GET /paused", serveJSON(server.listLocalPaused))
	mux.Handle("POST /servers", serveJSON(server.changeLocalServers))
	mux.Handle("POST /init", serveJSON(server.foundPartition))
	mux.Handle("POST /release", serveJSON(server.releasePartition))
	mux.Handle("POST /reload", serveJSON(server.reloadPartition))
	mux.Handle("POST /replicas", serveJSON(server.addLocalReplica))
	mux.Handle("DELETE /replicas/{name}", serveJSON(server.removeLocalReplica))
	mux.Handle("POST /upgrade/finalize", serveJSON(server.finalizePartition))
	mux.Handle("POST /delete-files", serveJSON(server.deleteLocalFiles))
	mux.Handle("POST /drain", serveJSON(server.drainLocalPartition))
	mux.Handle("GET /partitions/{cluster_id}/lost", serveJSON(server.checkLost))
	mux.Handle("/", serveJSON(func(call *http.Request) (struct{}, error) {
		return struct{}{}, newError(http.StatusNotImplemented, "replica %s does not support %s", server.name, call.URL.Path)
	}))
	return mux
}

func (server *Server) handleForwardedCall(ctx context.Context, from string, payload []byte) ([]byte, error) {
	var forwarded forwardedCall
	if err := json.Unmarshal(payload, &forwarded); err != nil {
		return nil, fmt.Errorf("decode a forwarded admin call: %w", err)
	}
	reply, err := server.serveForwardedCall(ctx, "replica "+from, forwarded)
	if err != nil {
		return nil, err
	}
	return reply.encode(), nil
}

func (server *Server) serveForwardedCall(ctx context.Context, from string, forwarded forwardedCall) (*forwardedReply, error) {
	call, err := http.NewRequestWithContext(ctx, forwarded.Method, "/"+forwarded.Path, bytes.NewReader(forwarded.Body))
	if err != nil {
		return nil, err
	}
	call.RemoteAddr = from
	reply := &forwardedReply{}
	server.partitionHandler.ServeHTTP(reply, call)
	return reply, nil
}

// sendToPartition asks one replica after the other until one answers, so the call must be idempotent.
func (server *Server) sendToPartition(ctx context.Context, name string, call forwardedCall) (*forwardedReply, error) {
	if name == server.options.Partitions.GetName() {
		return server.serveForwardedCall(ctx, "replica "+server.name, call)
	}
	payload, err := json.Marshal(call)
	if err != nil {
		return nil, err
	}
	send := server.options.Links.Call
	if call.Path == "status" { // A large reply must not delay the tokens on the link.
		send = server.options.Links.CallBulk
	}
	for _, replica := range server.options.Partitions.ListReplicas(name) {
		if answer, err := send(ctx, replica, transport.KindPartitionAdmin, payload); err == nil {
			return decodeForwardedReply(answer)
		}
	}
	return nil, errNoAnswer
}

var errNoAnswer = newError(http.StatusServiceUnavailable, "no replica answers")

// callPartition names the partition in an error, unless the cluster has none.
func callPartition[Result any](ctx context.Context, server *Server, name string, call forwardedCall) (Result, error) {
	var result Result
	reply, err := server.sendToPartition(ctx, name, call)
	if err == nil && reply.Status == http.StatusOK {
		err = json.Unmarshal(reply.Body, &result)
	} else if err == nil {
		body := errorBody{&Error{Status: reply.Status}}
		err = errors.Join(json.Unmarshal(reply.Body, &body), body.Error)
	}
	if err != nil && name != "" {
		err = newError(findErrorStatus(err), "partition %s: %v", name, err)
	}
	return result, err
}

// partitionReply is one partition's answer to callPartitions, or the reason for its absence.
type partitionReply[Result any] struct {
	name   string
	result Result
	err    error
}

// callPartitions calls the named partitions concurrently, and returns their replies in that order.
func callPartitions[Result any](
	ctx context.Context, server *Server, names []string, call forwardedCall,
) []partitionReply[Result] {
	replies := make([]partitionReply[Result], len(names))
	var calls sync.WaitGroup
	for index, name := range names {
		calls.Go(func() {
			result, err := callPartition[Result](ctx, server, name, call)
			replies[index] = partitionReply[Result]{name, result, err}
		})
	}
	calls.Wait()
	return replies
}

// findFirstError returns the first error among replies, or nil.
func findFirstError[Result any](replies []partitionReply[Result]) error {
	if index := slices.IndexFunc(replies, func(reply partitionReply[Result]) bool { return reply.err != nil }); index >= 0 {
		return replies[index].err
	}
	return nil
}

// servePartitions calls handle directly in a cluster without partitions, and otherwise handleAll.
func servePartitions[Body any](server *Server, handle, handleAll func(*http.Request) (Body, error)) http.HandlerFunc {
	return serveJSON(func(call *http.Request) (Body, error) {
		if server.options.Partitions.GetName() == "" {
			return handle(call)
		}
		server.options.Logger.Debug("passing a call to the partitions", "path", call.URL.Path, "client", call.RemoteAddr)
		if call.Method != http.MethodGet {
			defer server.statusCache.discardStatus()
		}
		return handleAll(call)
	})
}
