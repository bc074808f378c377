// Package probe describes one generation server, by its answers to a few small requests. It keeps no state between
// calls, and has at most one request in progress in each.
//
// Equal servers get equal profiles. A failure that another try might not repeat is therefore an error, and never
// part of a profile.
package probe

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
)

// Values of Options.Continuation. Options.ReasoningContinuation takes the first, the last or a profile.Encoding.
const (
	// ContinuationAuto continues replies on a recognized engine that passes the probe.
	ContinuationAuto = "auto"
	// ContinuationProbed continues replies on any server that passes the probe.
	ContinuationProbed = "probed"
	// ContinuationPrefill continues replies without a probe.
	ContinuationPrefill = "prefill"
	// ContinuationNone never continues a reply.
	ContinuationNone = "none"
)

// maxTLSSessionCount bounds the TLS sessions that a Prober keeps for resumption.
const maxTLSSessionCount = 64

// Options configures a Prober. Zero values select the defaults.
type Options struct {
	// Model is the model name that the pool's requests have.
	Model string
	// HealthPath defaults to health.DefaultPath.
	HealthPath string
	// Engine applies to all servers. By default, or with "auto", each server's engine is recognized.
	Engine string
	// Continuation defaults to ContinuationAuto.
	Continuation string
	// IsForwarded is set for an embedding or rerank pool, whose Engine is generic and whose Continuation is none.
	IsForwarded bool
	// ReasoningContinuation defaults to ContinuationAuto with a probe, and to ContinuationNone without one.
	ReasoningContinuation string
	// Markers defaults to adapter.DefaultMarkers.
	Markers adapter.Markers
	// GetAPIKey returns the bearer token of each request, or "".
	GetAPIKey func() string
	// TLS configures connections to https servers.
	TLS  *tls.Config
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

func (options *Options) isProbed() bool {
	return options.Continuation == ContinuationAuto || options.Continuation == ContinuationProbed
}

// Prober describes the servers of one pool. It is safe for concurrent use, and holds no connection between calls.
// Each method takes a server's base URL. Its errors are short, and free of the API key.
type Prober struct{ options Options }

// New returns a Prober.
func New(options Options) *Prober {
	if options.Continuation = cmp.Or(options.Continuation, ContinuationAuto); options.isProbed() {
		options.ReasoningContinuation = cmp.Or(options.ReasoningContinuation, ContinuationAuto)
	}
	options.ReasoningContinuation = cmp.Or(options.ReasoningContinuation, ContinuationNone)
	options.Engine, options.Markers = cmp.Or(options.Engine, "auto"), cmp.Or(options.Markers, adapter.DefaultMarkers)
	options.TLS = cmp.Or(options.TLS, &tls.Config{}).Clone()
	options.TLS.ClientSessionCache = tls.NewLRUClientSessionCache(maxTLSSessionCount)
	if options.GetAPIKey == nil {
		options.GetAPIKey = func() string { return "" }
	}
	return &Prober{options: options}
}

// DescribeOptions returns the options on which the result of Describe depends.
func (prober *Prober) DescribeOptions() string {
	options := &prober.options
	return fmt.Sprintf("engine=%s continuation=%s reasoning_continuation=%s reasoning_markers=%q,%q", options.Engine,
		options.Continuation, options.ReasoningContinuation, options.Markers.Opening, options.Markers.Closing)
}

// Identify sends only GET requests, so it needs no slot. A server without a list of models is no error.
func (prober *Prober) Identify(ctx context.Context, server string) (profile.Identity, error) {
	session := prober.openSession(ctx, server)
	defer session.close()
	identity, err := readIdentity(session.options.Model, session.fetchIdentityPath)
	if err != nil {
		return profile.Identity{}, session.redactError(err)
	}
	if identity.Instance == "" {
		identity.Instance = session.findInstance(identity.Engine)
	}
	return identity, nil
}

// Describe returns the profile of the server that has just shown identity. It uses one slot. It generates nothing on
// an unrecognized server whose pool asks for no probe.
func (prober *Prober) Describe(
	ctx context.Context, server string, identity profile.Identity,
) (profile.Description, error) {
	session := prober.openSession(ctx, server)
	defer session.close()
	options := session.options
	session.profile = profile.Profile{
		Engine: session.recognizeEngine(identity.Engine), Model: identity.Model, Revision: identity.Revision,
		ContextLength: identity.ContextLength, Fingerprint: identity.ComputeFingerprint(),
		IsOptedIn: options.Continuation == ContinuationProbed || options.Continuation == ContinuationPrefill,
	}
	session.isProxied = session.profile.Engine != identity.Engine
	if session.describeContinuation(); options.IsForwarded {
		session.profile.TextObstacle = profile.ObstacleNoGeneration
	}
	if session.profile.Engine.IsRecognized() {
		session.describeEndpoints()
		session.describeSettings()
		session.describeCacheIsolation()
		if session.profile.ContinuesText { // These matter only across a cut.
			session.describePenalties()
			session.describeTokenLimits()
		}
	}
	session.profile.Model = cmp.Or(session.profile.Model, session.replyModel)
	// All of the answers must stem from the process that has shown identity.
	if session.err == nil {
		session.err = checkFingerprint(options.Model, session.profile.Fingerprint, session.fetchIdentityPath)
	}
	if session.err != nil {
		return profile.Description{}, session.redactError(session.err)
	}
	return profile.Description{Profile: session.profile, Prefill: session.prefill}, nil
}

// DescribeIsolation returns only the Engine and the CacheIsolation of a profile. It uses one slot for a few tokens.
func (prober *Prober) DescribeIsolation(ctx context.Context, server string) (profile.Profile, error) {
	session := prober.openSession(ctx, server)
	defer session.close()
	var identity profile.Identity
	identity, session.err = readIdentity(session.options.Model, session.fetchIdentityPath)
	if session.profile.Engine = session.recognizeEngine(identity.Engine); session.profile.Engine.IsRecognized() {
		session.describeCacheIsolation()
	}
	if session.err != nil {
		return profile.Profile{}, session.redactError(session.err)
	}
	return session.profile, nil
}

// CheckContinuation repeats the test by which a server got described, for text or for reasoning. It uses one slot.
func (prober *Prober) CheckContinuation(
	ctx context.Context, server string, described profile.Profile, hasReasoning bool,
) (isExact bool, err error) {
	session := prober.openSession(ctx, server)
	defer session.close()
	session.profile = described
	switch original := session.generateOriginal(hasReasoning); {
	case !original.hasOutput():
	case original.startsWithReasoning():
		isExact = session.findReasoningObstacle(original, described.ReasoningEncoding) == ""
	default:
		isExact = session.findTextObstacle(original) == ""
	}
	if session.err != nil {
		return false, session.redactError(session.err)
	}
	return isExact, nil
}
