// Package admin serves a replica's admin address: status and profiles.
package admin

import (
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"lengthwise/internal/cell"
	"lengthwise/internal/replication"
)

// Options configures a Server.
type Options struct {
	Name string
	// Secret, unless empty, must be sent as a bearer token.
	Secret string
	TLS    *tls.Config
	Node   *replication.Node
	Cells  *cell.Service
}

// Server is one replica's admin API.
type Server struct {
	options Options
	http    *http.Server
}

type replicaStatus struct {
	Name   string        `json:"name"`
	Shards []shardStatus `json:"shards"`
	cell.Status
}

type shardStatus struct {
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
}

// NewServer returns a server that is not yet listening.
func NewServer(options Options) *Server {
	server := &Server{options: options}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /admin/v1/replica", server.serveReplicaStatus)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	server.http = &http.Server{Handler: server.requireSecret(mux), ReadHeaderTimeout: 10 * time.Second}
	return server
}

// Serve accepts connections until Close.
func (server *Server) Serve(listener net.Listener) error {
	if server.options.TLS != nil {
		listener = tls.NewListener(listener, server.options.TLS)
	}
	return server.http.Serve(listener)
}

// Close closes the listener and all connections.
func (server *Server) Close() error { return server.http.Close() }

func (server *Server) requireSecret(next http.Handler) http.Handler {
	expected := []byte("Bearer " + server.options.Secret)
	return http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if server.options.Secret != "" && subtle.ConstantTimeCompare([]byte(call.Header.Get("Authorization")), expected) != 1 {
			http.Error(writer, "expected the cluster secret as a bearer token", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, call)
	})
}

func (server *Server) serveReplicaStatus(writer http.ResponseWriter, _ *http.Request) {
	status := replicaStatus{Name: server.options.Name, Status: server.options.Cells.GetStatus()}
	for _, shard := range server.options.Node.GetStatus().Shards {
		status.Shards = append(status.Shards, shardStatus{Leader: shard.Leader, Term: shard.Term})
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(status) // A failed write means that the client is gone.
}
