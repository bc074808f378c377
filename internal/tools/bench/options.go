// Package bench is a load generator for OpenAI-compatible URLs. It sends each arrival of
// an open-loop workload at its scheduled time, whatever happened to earlier ones, and
// runs the sessions of a closed-loop one. It verifies every stream, and records what its clients observed.
// With Options.Dial set, it can run inside a testing/synctest bubble.
package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Options configures a run. Zero values mean the defaults.
type Options struct {
	// Workload selects the arrivals. Its ReplicaCount is replaced by the number of URLs.
	Workload workload.Options
	// URLs are the base URLs of the replicas, with or without /v1.
	URLs []string
	// SpreadsEvenly sends the requests to the URLs in turn, instead of with a Zipf distribution.
	SpreadsEvenly bool
	// Model is the requested model. The default is "sim".
	Model  string
	APIKey string
	TLS    *tls.Config
	Dial   DialFunc
	// HTTP2 multiplexes the requests on shared HTTP/2 connections, as a load balancer can. Without TLS it uses prior knowledge (h2c).
	HTTP2 bool
	// HTTP2ConnectionCount is the number of those connections to each URL. The default is 1.
	HTTP2ConnectionCount int
	// Label names the system under test in reports.
	Label string
	// Cost is an idle server's cost before division by the workload's TimeScale.
	// The default is the caching server's for a closed-loop workload, and otherwise the reference server's.
	Cost simserver.CostModel

	// Plain limits clients to the OpenAI API, for a target that is not a
	// Lengthwise gateway: no request IDs, keys, duplicates, resumption or status reads.
	Plain bool
	// RealEngine forces reply lengths with max_tokens and ignore_eos, which a scheduler can read, and does not verify the text.
	RealEngine bool
	// SendPrediction adds the header X-Predicted-Length, "short" or "long" as the
	// prompt looks, for a target that can prioritize requests but cannot predict their length.
	SendPrediction bool
	// ExactGaps reads every token as it arrives. It is off because that multiplies the generator's CPU use; turn it
	// on to time a long reply's gaps more precisely than four tokens. See journal/load-generator.md.
	ExactGaps bool

	// KeylessShare is the share of requests without an idempotency key. They are resumed by ID, and never sent twice.
	KeylessShare float64
	// DuplicateShare is the share of keyed requests that further clients repeat on random replicas,
	// half of them at once and half at a random time until shortly after the expected completion.
	DuplicateShare float64
	// MaxDuplicateCount bounds the Zipf-distributed number of duplicates of one request. The default is 16.
	MaxDuplicateCount int
	// DisconnectShare is the share of requests whose client closes its connection at a random token and resumes on another replica.
	DisconnectShare float64
	// StopReadingShare is the share of requests whose client reads nothing for StopReadingDuration after the response headers.
	StopReadingShare float64
	// StopReadingDuration defaults to the reply's duration on an idle server.
	StopReadingDuration time.Duration
	// StatusReadShare is the share of accepted requests whose stored result is read from another replica at the end.
	StatusReadShare float64
	// RefusalRetryCount is the number of times that a client obeys the Retry-After of a 429 before it ends as refused.
	RefusalRetryCount int
	// ImitatesSDK makes clients obey Retry-After-Ms, and treat HTTP/1.1 connections as OpenAI's Python SDK does: it allows
	// 5 s to connect, keeps an idle connection for 5 s, and does not close it because another has failed.
	ImitatesSDK bool

	// SilenceTimeout ends a connection that delivers no byte for that long. It must
	// exceed the target's keep-alive interval. The default is 30 s, or none if Plain.
	SilenceTimeout time.Duration
	// RetryTimeout ends a client whose exchanges have all failed for that long. The default is 60 s.
	RetryTimeout time.Duration
	// DrainTimeout ends the clients that remain that long after the last arrival. The default is 20 minutes.
	DrainTimeout time.Duration
	// AbandonUndrained records those clients as interrupted, which breaks no promise, instead of as unfinished.
	AbandonUndrained bool

	// SkipsArrival, if set, is called shortly before each arrival of an open-loop workload, and may omit it. A test can
	// thereby adapt the rate during a run.
	SkipsArrival func() bool
	// PartitionIndex and PartitionCount select the arrivals or sessions whose index
	// modulo PartitionCount is PartitionIndex.
	PartitionIndex, PartitionCount int
	// StartTime is the wall-clock time of offset 0, common to all partitions. The default is at once.
	StartTime time.Time
	// AllowLateStart sends the overdue arrivals at once if StartTime has passed, instead of failing.
	AllowLateStart bool

	// Recorders receive the history. If there are any, Run does not keep the requests in memory.
	Recorders []history.Recorder
	// OnProgress is called every ProgressInterval, by default 5 s.
	OnProgress       func(Progress)
	ProgressInterval time.Duration
}

func (options Options) applyDefaults() Options {
	options.Workload.ReplicaCount = len(options.URLs)
	options.Model = cmp.Or(options.Model, simserver.DefaultModel)
	options.APIKey = strings.TrimSpace(options.APIKey)
	options.Cost = cmp.Or(options.Cost, simserver.GetWorkloadCostModel(options.Workload.Name))
	options.MaxDuplicateCount = max(1, cmp.Or(options.MaxDuplicateCount, 16))
	options.RetryTimeout = cmp.Or(options.RetryTimeout, time.Minute)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, 20*time.Minute)
	options.PartitionCount = cmp.Or(options.PartitionCount, 1)
	if options.ProgressInterval <= 0 {
		options.ProgressInterval = 5 * time.Second
	}
	if options.Plain {
		options.KeylessShare, options.DisconnectShare = 1, 0
	} else {
		options.SilenceTimeout = cmp.Or(options.SilenceTimeout, 30*time.Second)
	}
	return options
}

func (options Options) validate() error {
	switch {
	case len(options.URLs) == 0:
		return errors.New("expected at least 1 URL")
	case options.PartitionIndex < 0 || options.PartitionIndex >= options.PartitionCount:
		return fmt.Errorf("partition=%d/%d, expected an index from 0 to the count less 1", options.PartitionIndex, options.PartitionCount)
	case !httpguts.ValidHeaderFieldValue(options.APIKey):
		return errors.New("API key contains a control character")
	}
	for name, share := range map[string]float64{
		"keyless": options.KeylessShare, "duplicate": options.DuplicateShare, "disconnect": options.DisconnectShare,
		"stop-reading": options.StopReadingShare, "status-read": options.StatusReadShare,
	} {
		if inRange := share >= 0 && share <= 1; !inRange {
			return fmt.Errorf("%s share=%g, expected 0 to 1", name, share)
		}
	}
	return nil
}
