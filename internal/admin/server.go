// Package admin serves a replica's admin address: the JSON API under /admin/v1/,
// Prometheus metrics, profiles and the dashboard. Any replica answers for the
// whole cluster. No response holds a secret, and only a backup holds prompts and replies.
package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lengthwise/internal/api"
	"lengthwise/internal/backup"
	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/batch"
	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/catalogservice"
	"lengthwise/internal/catalog/registration"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/engine"
	"lengthwise/internal/executor"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/partition/partitionservice"
	"lengthwise/internal/request"
	"lengthwise/internal/router"
	"lengthwise/internal/scheduling/cellservice"
	"lengthwise/internal/telemetry"
)

const (
	maxHeaderBytes = 32 << 10
	readTimeout    = 10 * time.Second
	// writeTimeout covers the longest operation. The profile handlers extend it by their duration.
	writeTimeout = 2 * time.Minute
	idleTimeout  = 2 * time.Minute
)

// Options configures a Server. Only TLS, Dashboard and Logger may be zero.
type Options struct {
	Version string
	TLS     *tls.Config
	// MaxConnections bounds the open connections.
	MaxConnections int
	// Dashboard serves the static files of the web page, which need no authentication.
	Dashboard http.Handler
	Logger    *slog.Logger

	Replica   Replica
	Transport *transport.Transport
	Node      *replication.Node
	Store     *store.Store
	Bodies    *bodystore.Store
	Catalog   *catalogservice.Service
	Cells     *cellservice.Service
	Executor  *executor.Service
	Router    *router.Router
	Frontends *protocol.Registry
	ClientAPI *api.Server
	Recorder  *telemetry.Recorder
	Registry  *prometheus.Registry
	Backup    backup.Source

	Partitions *partitionservice.Service
	// Links reaches the replicas of the other partitions.
	Links *transport.Transport

	// Registrations takes the leases of the sidecars that present one of GetRegistrationTokens.
	Registrations         *registration.Relay
	GetRegistrationTokens func() []string
}

// Replica is the state that only the wiring of a replica has.
type Replica interface {
	// CheckReady returns nil if the replica can accept and run a request.
	CheckReady() error
	GetDiskStatus() DiskStatus
	// ListPools returns the pools as they are in effect. The caller must not modify them.
	ListPools() []Pool
	// FindPinCause returns a request.PinCause value, or "" if the request's parameters allow a preemption.
	FindPinCause(spec *request.Spec) string
	GetSecrets() config.Secrets
	// MapZones maps the names of the replicas to their configured zones.
	MapZones() map[string]string
	// ListReplicas returns the configured replicas of a partition.
	ListReplicas(partitionName string) []config.Replica
	// GetLiveSettings returns those that the replica has applied. version rises with every change.
	GetLiveSettings() (_ settings.Overrides, version uint64, _ error)
	// Reload reads the configuration file, the secrets and the certificate again.
	Reload(ctx context.Context) (ReloadResult, error)
	// GetReloadResult returns the result of the last reload, which is zero if there was none.
	GetReloadResult() ReloadResult
	// DescribeBatches covers the replica's partition.
	DescribeBatches() batch.Overview
	// DeleteFiles deletes the files and the ended batches of the replica's partition.
	DeleteFiles(ctx context.Context) (batch.Deletion, error)
}

// DiskStatus describes the file system of the data directory.
type DiskStatus struct {
	FreeBytes, TotalBytes uint64
	IsFull, IsSlow        bool
	// IsDamaged reports a damaged log or index that the replica cannot discard.
	IsDamaged bool
}

// Pool is one configured model.
type Pool struct {
	Model string
	// Scheduler includes the live settings.
	Scheduler config.Scheduler
	// Servers is nil until the catalog has the pool.
	Servers          *catalog.Pool
	DefaultSlotCount int
	EngineStatus     engine.Status
}

// Server is one replica's admin API.
type Server struct {
	options     Options
	name        string
	startTime   time.Time
	statusCache statusCache
	// scrapeCache is separate, so that a scrape does not make an operator's next status older.
	scrapeCache demandCache
	http        *httpserver.Server
	// partitionHandler serves forwarded calls.
	partitionHandler http.Handler
	backups          *backupSender
}

// NewServer registers its handlers on options.Transport and options.Links, which must not have been started.
func NewServer(options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	server := &Server{options: options, name: options.Transport.GetName(), startTime: time.Now()}
	server.statusCache.permit, server.scrapeCache.permit = make(chan struct{}, 1), make(chan struct{}, 1)
	options.Transport.HandleCall(transport.KindAdminReport, server.handleReportCall)
	options.Transport.HandleCall(transport.KindReload, server.handleReloadCall)
	options.Transport.HandleCall(transport.KindDeliveryTimeline, server.handleDeliveryCall)
	options.Transport.HandleCall(transport.KindRelease, server.handleReleaseCall)
	options.Links.HandleCall(transport.KindPartitionAdmin, server.handleForwardedCall)
	server.backups = newBackupSender(&server.options)
	server.partitionHandler = server.buildPartitionHandler()
	server.registerCollectors()
	server.http = httpserver.New(&http.Server{
		Handler: server.buildHandler(), MaxHeaderBytes: maxHeaderBytes,
		ReadHeaderTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
	})
	server.http.MaxConnections = options.MaxConnections
	return server
}

func (server *Server) buildHandler() http.Handler {
	protected := http.NewServeMux()
	protected.HandleFunc("GET /admin/v1/status", server.serveClusterStatus)
	protected.Handle("GET /admin/v1/replica", serveJSON(func(*http.Request) (ReplicaStatus, error) { return server.getReplicaStatus(), nil }))
	protected.Handle("GET /admin/v1/requests/{id}", servePartitions(server, server.getLocalTimeline, server.getPartitionTimeline))
	protected.Handle("GET /admin/v1/paused", servePartitions(server, server.listLocalPaused, server.listAllPaused))
	protected.Handle("GET /admin/v1/settings", serveJSON(server.readSettings))
	protected.Handle("POST /admin/v1/settings", serveJSON(server.changeSettings))
	protected.Handle("POST /admin/v1/init", servePartitions(server, server.foundPartition, server.foundPartitions))
	protected.Handle("POST /admin/v1/release", servePartitions(server, server.releasePartition, server.releasePartitions))
	protected.Handle("POST /admin/v1/reload", servePartitions(server, server.reloadPartition, server.reloadPartitions))
	protected.Handle("POST /admin/v1/replicas", servePartitions(server, server.addLocalReplica, server.addPartitionReplica))
	protected.Handle("DELETE /admin/v1/replicas/{name}", servePartitions(server, server.removeLocalReplica, server.removePartitionReplica))
	protected.Handle("POST /admin/v1/replicas/{name}/backup", server.backups)
	protected.Handle("POST /admin/v1/upgrade/finalize", servePartitions(server, server.finalizePartition, server.finalizePartitions))
	protected.Handle("POST /admin/v1/partitions/{name}/drain", serveJSON(server.drainPartition))
	protected.Handle("POST /admin/v1/partitions/{name}/delete-files", serveJSON(server.deletePartitionFiles))
	protected.Handle("POST /admin/v1/partitions/{name}/fence", serveJSON(server.fencePartition))
	protected.Handle("GET /metrics", promhttp.HandlerFor(server.options.Registry, promhttp.HandlerOpts{}))
	protected.HandleFunc("GET /debug/pprof/", pprof.Index)
	protected.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	protected.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	public := cmp.Or(server.options.Dashboard, http.NotFoundHandler())
	serveAuthorized := http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		httpserver.RecordAuthentication(call)
		protected.ServeHTTP(writer, call)
	})
	return &accessControl{
		getSecrets: server.options.Replica.GetSecrets, protected: serveAuthorized, public: public,
		registrations: serveJSON(server.registerSidecars),
	}
}

// Serve accepts connections until Close.
func (server *Server) Serve(listener net.Listener) error {
	if server.options.TLS != nil {
		listener = tls.NewListener(listener, server.options.TLS)
	}
	return server.http.Serve(listener)
}

// Close closes the listener and all connections.
func (server *Server) Close() error {
	server.http.Close()
	server.backups.close()
	return nil
}
