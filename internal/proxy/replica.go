package proxy

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// idleConnectionTimeout is below a replica's 120 s, so that no call is sent on a connection that is closing.
	idleConnectionTimeout  = 90 * time.Second
	maxResponseHeaderBytes = 256 << 10
	// probeSampleCount is the number of probes in a row that must be slow, so that one lost packet changes nothing.
	probeSampleCount = 3
)

// state orders the replicas. A call goes to one of those with the lowest state.
type state int

const (
	stateReady state = iota
	stateSlow
	// stateUnready means that the replica's last call or readiness check failed.
	stateUnready
	// stateSilent means that a readiness check is overdue, or got no answer.
	stateSilent
	// stateExcluded means that the replica must not get calls, or credentials.
	stateExcluded
)

var stateNames = [...]string{"ready", "slow", "unready", "silent", "excluded"}

// replica is one address that serves the client API.
type replica struct {
	url       *url.URL
	transport *http.Transport
	// announcedID is the member ID that the directory gave for url. It is empty for one of Options.URLs.
	announcedID string
	// hasSentData is set by every read from the replica, and cleared by each tick of the monitor.
	hasSentData atomic.Bool

	// The other fields are guarded by pool.mutex.
	attempts map[*attempt]struct{}
	// memberID is what the last readiness check returned.
	memberID string
	// clusterID is the cluster that the last readiness check named, if any.
	clusterID string
	// isInOtherCluster is set if the last cluster that the address has named is not the proxy's.
	isInOtherCluster bool
	// exclusionReason is nil if the replica may receive credentials.
	exclusionReason error
	// failure is the last error of a call or a probe. A successful probe clears it.
	failure error
	// isLoadBalancer marks an address that has answered as different members.
	isLoadBalancer bool
	// isRetired marks a replica that has left the directory, and isDuplicate an address that adds no member.
	isRetired, isDuplicate bool
	isSlow, isSilent       bool
	hasFailedProbe         bool
	loggedState            state

	isProbing bool
	// silentTickCount counts the ticks without data while a call or a probe waited for some.
	silentTickCount int
	lastDataTime    time.Time
	nextProbeTime   time.Time
	probeDurations  [probeSampleCount]time.Duration
	probeCount      int
}

func newReplica(options *Options, baseURL, announcedID string) *replica {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true) // HTTP/2 saves packets, but costs more CPU time and latency. See journal/proxy.md.
	created := &replica{
		url: parseURL(baseURL), announcedID: announcedID, attempts: map[*attempt]struct{}{},
		failure: errNotProbed, loggedState: -1,
	}
	created.revokeTrust(options)
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return created.openConnection(ctx, options, address)
	}
	// Proxy stays nil: the environment's HTTP_PROXY would receive the clients' credentials.
	created.transport = &http.Transport{
		DialContext: dial, DialTLSContext: dial, Protocols: protocols,
		MaxIdleConnsPerHost: options.MaxConnections, IdleConnTimeout: idleConnectionTimeout,
		DisableCompression: true, MaxResponseHeaderBytes: maxResponseHeaderBytes,
	}
	return created
}

// revokeTrust excludes a replica that a probe must verify, because another process may take over its address.
func (replica *replica) revokeTrust(options *Options) {
	if replica.exclusionReason == nil && (replica.announcedID != "" || options.RequiresAPIKeys) {
		replica.exclusionReason = errNotProbed
	}
}

func (replica *replica) getState() state {
	switch {
	case replica.exclusionReason != nil || replica.isInOtherCluster || replica.isRetired || replica.isDuplicate:
		return stateExcluded
	case replica.isSilent || replica.hasFailedProbe:
		return stateSilent
	case replica.failure != nil:
		return stateUnready
	case replica.isSlow:
		return stateSlow
	}
	return stateReady
}

// recordData avoids a write to the shared cache line for most tokens.
func (replica *replica) recordData() {
	if !replica.hasSentData.Load() {
		replica.hasSentData.Store(true)
	}
}

func (replica *replica) buildURL(path, rawQuery string) *url.URL {
	return &url.URL{
		Scheme: replica.url.Scheme, Host: replica.url.Host, Path: replica.url.Path + path, RawQuery: rawQuery,
	}
}
