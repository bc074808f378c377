package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"lengthwise/internal/alias"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/batch/batchservice"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/telemetry"
)

// Backend stores and runs requests.
type Backend interface {
	Operations
	// CheckReady returns nil if this replica can accept and run a request.
	CheckReady() error
}

// Operations are the calls on requests. Their errors are those of package request;
// any other error is treated as request.ErrUnavailable.
type Operations interface {
	// Submit returns after the request is committed. For a known idempotencyKey it
	// returns the existing ID, request.ErrKeyConflict or request.ErrExpired.
	Submit(ctx context.Context, spec *request.Spec, idempotencyKey string) (request.ID, error)
	// Forward runs an embedding or rerank call, and stores nothing.
	Forward(ctx context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error)
	// AttachRetry returns an undelivered request of spec's caller with spec's fingerprint, if there is one that no other call waits for.
	AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool)
	// EndDelivery follows a successful AttachRetry, or Submit of a retriable spec. It does not block.
	// Unless isDelivered is set, a later retry can attach to the request.
	EndDelivery(id request.ID, isDelivered bool)
	// GetKeptBody returns the body of a finished request with Spec.KeepsBody.
	GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error)
	// CheckStored returns the error of Get, which is request.ErrDeleted for a deleted request.
	CheckStored(ctx context.Context, caller string, id request.ID) error
	// Subscribe follows a request on the local replica.
	Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error)
	// Get is a linearizable read.
	Get(ctx context.Context, caller string, id request.ID) (request.View, error)
	// RecordPoll makes a status call count as reading. summary is the result of its Get.
	RecordPoll(ctx context.Context, summary *request.Summary)
	// Cancel ends a request, unless it has already ended.
	Cancel(ctx context.Context, caller string, id request.ID) error
	// Release lets a request be cancelled once it has no reader, although it has a key.
	Release(ctx context.Context, caller string, id request.ID) error
	// Delete cancels a request and erases its result.
	Delete(ctx context.Context, caller string, id request.ID) error
	// IsKeyUnused returns true if nothing is stored or pending under caller's idempotency key.
	IsKeyUnused(ctx context.Context, caller, idempotencyKey string) (bool, error)
	// FindKey returns the ID that caller's idempotency key names, without storing anything.
	FindKey(ctx context.Context, caller, idempotencyKey string) (id request.ID, isFound bool, err error)
}

// Options configures a Server. Backend and GetModels are required.
type Options struct {
	Backend Backend
	// Objects stores the files and batches. Without it, the Batch API is not served.
	Objects batchservice.Objects
	// FileRetention is the longest time for which a file is kept.
	FileRetention time.Duration
	// Predict returns the reply length distribution of a request. Without it, a spec gets a PredictorInput instead.
	Predict func(model string, input predictor.Input) predictor.Distribution
	// GetModels returns the configured models. It is called for every request.
	GetModels func() []string
	// GetContextLength returns the longest context of a configured model, or 0 if it is unknown. It may be nil.
	GetContextLength func(model string) int
	// GetAliases returns the current aliases and adapters. It is called for every request. The default has none.
	GetAliases func() *alias.Table
	// NeedsCacheIsolation, if set, reports whether a model's servers must separate the callers' caches. The catalog's
	// leader may not have this process's API keys yet, and then still keeps the other servers in service.
	NeedsCacheIsolation func(model string) bool
	// DiscoverReplicas, if set, answers a front end's call of DiscoveryPath.
	DiscoverReplicas func(token string) (answer any, isAuthorized bool)
	// RecordsEndUser stores each request's user with it, for the usage log.
	RecordsEndUser bool
	// CheckReplicaReady is Backend.CheckReady without the generation servers. The default is Backend.CheckReady.
	CheckReplicaReady func() error
	// CountPromptTokens, if set, asks a server for the size of a chat request's prompt.
	CountPromptTokens func(ctx context.Context, model string, chatBody []byte) (tokenCount int, isKnown bool)
	// GetAnnouncement, if set, returns what the replica tells proxies. It is called for each of their calls.
	GetAnnouncement func() directory.Announcement
	// APIKeys maps each bearer key to its caller. A caller may have several keys.
	// Without any, every client is AnonymousCaller and calls from unlisted web pages are refused. See Server.SetAPIKeys.
	APIKeys map[string]string
	// AllowedOrigins lists the origins of the web pages that may call the API, in the form of an Origin header, or AnyOrigin.
	AllowedOrigins []string
	// TLS enables HTTPS.
	TLS *tls.Config
	// KeepAliveInterval is the longest idle time on a stream. The default is 1 s.
	KeepAliveInterval time.Duration
	Limits            Limits
	// Descriptors is charged one descriptor per connection. The default is a budget of the whole process.
	Descriptors *descriptor.Budget
	// Gate admits each new submission before its body is parsed. Nil admits all.
	Gate *overload.Gate
	// Observer, if set, is called once after every call, on the call's goroutine.
	Observer func(telemetry.Observation)
	Logger   *slog.Logger
}

// Limits bounds the resources that clients can hold.
type Limits struct {
	// MaxBodyBytes bounds one request body. The default is 32 MiB.
	MaxBodyBytes int64
	// MaxBufferedBodyBytes bounds the sum of the bodies that are being read or
	// submitted. The default is 256 MiB, and the minimum twice MaxBodyBytes.
	MaxBufferedBodyBytes int64
	// MaxReaderBytes bounds what the calls that read requests hold. The default is 512 MiB.
	MaxReaderBytes int64
	// MaxHeaderBytes bounds the request line and headers. The default is 32 KiB.
	MaxHeaderBytes int
	// MaxConnections bounds the open client connections. The default follows from Options.Descriptors.
	MaxConnections int
	// maxStreamCount bounds the calls over HTTP/2. It is MaxConnections if that is set. They take no descriptors.
	maxStreamCount int
	// HeaderTimeout bounds the TLS handshake and the reading of headers. The default is 10 s.
	HeaderTimeout time.Duration
	// BodyTimeout bounds the reading of one body. The default is 30 s.
	BodyTimeout time.Duration
	// WriteTimeout bounds one blocked write to a client. The default is 30 s.
	WriteTimeout time.Duration
	// IdleTimeout bounds the time between calls on a connection. The default is 120 s.
	IdleTimeout time.Duration
}

func (options *Options) applyDefaults() {
	options.KeepAliveInterval = cmp.Or(options.KeepAliveInterval, time.Second)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Descriptors = cmp.Or(options.Descriptors, descriptor.NewBudget(0))
	if options.Objects != nil {
		options.Objects = batchservice.LimitTransfers(options.Objects)
	}
	if options.GetAliases == nil {
		options.GetAliases = func() *alias.Table { return nil }
	}
	if options.CheckReplicaReady == nil {
		options.CheckReplicaReady = options.Backend.CheckReady
	}
	limits := &options.Limits
	limits.MaxBodyBytes = cmp.Or(limits.MaxBodyBytes, 32<<20)
	limits.MaxBufferedBodyBytes = cmp.Or(limits.MaxBufferedBodyBytes, overload.DefaultBufferedBytes)
	limits.MaxBufferedBodyBytes = max(limits.MaxBufferedBodyBytes, 2*limits.MaxBodyBytes)
	limits.MaxReaderBytes = cmp.Or(limits.MaxReaderBytes, overload.DefaultReaderBytes)
	limits.MaxHeaderBytes = cmp.Or(limits.MaxHeaderBytes, 32<<10)
	limits.maxStreamCount = cmp.Or(limits.maxStreamCount, limits.MaxConnections, descriptor.MaxClientLimit)
	limits.MaxConnections = cmp.Or(limits.MaxConnections, options.Descriptors.GetClientLimit())
	limits.HeaderTimeout = cmp.Or(limits.HeaderTimeout, 10*time.Second)
	limits.BodyTimeout = cmp.Or(limits.BodyTimeout, 30*time.Second)
	limits.WriteTimeout = cmp.Or(limits.WriteTimeout, 30*time.Second)
	limits.IdleTimeout = cmp.Or(limits.IdleTimeout, 120*time.Second)
}

// Status is a snapshot of a Server's resource use.
type Status struct {
	ConnectionCount int64
	StreamCount     int64
	ReaderByteCount int64
}
