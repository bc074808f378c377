package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/config/settings"
)

// pollInterval separates the calls of a Client that waits for a change to complete.
const pollInterval = 250 * time.Millisecond

// Client calls one replica's admin API. An error response is returned as an *Error.
type Client struct {
	baseURL, secret string
	http            *http.Client
}

// NewClient accepts host:port or a URL as address. Without a scheme it uses HTTPS only if tlsConfig is set.
func NewClient(address, secret string, tlsConfig *tls.Config) (*Client, error) {
	baseURL := strings.TrimRight(strings.TrimSpace(address), "/")
	switch {
	case strings.Contains(baseURL, "://"):
	case tlsConfig != nil:
		baseURL = "https://" + baseURL
	default:
		baseURL = "http://" + baseURL
	}
	if parsed, err := url.Parse(baseURL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("invalid admin address %q, expected host:port or an http or https URL", address)
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}
	return &Client{baseURL: baseURL, secret: secret, http: &http.Client{Transport: transport}}, nil
}

// CheckEncryption returns an error if the client would send its secret over the network in clear text.
func (client *Client) CheckEncryption(getenv func(string) string) error {
	parsed, err := url.Parse(client.baseURL)
	if err != nil || client.secret == "" || parsed.Scheme == "https" {
		return err
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80"))
	return config.CheckPlaintext(getenv, "an https URL or --ca-file", address)
}

// GetStatus returns the status of the whole cluster.
func (client *Client) GetStatus(ctx context.Context) (*ClusterStatus, error) {
	return sendCall[ClusterStatus](ctx, client, http.MethodGet, "status", nil)
}

// GetFreshStatus returns a status that was gathered after the call began.
func (client *Client) GetFreshStatus(ctx context.Context) (*ClusterStatus, error) {
	return sendCall[ClusterStatus](ctx, client, http.MethodGet, "status?fresh", nil)
}

// WaitForStatus polls until condition holds. If ctx ends first, it returns the context's error.
func (client *Client) WaitForStatus(ctx context.Context, condition func(*ClusterStatus) bool) (*ClusterStatus, error) {
	for ; ; time.Sleep(pollInterval) {
		if status, err := client.GetStatus(ctx); err != nil || condition(status) {
			return status, err
		}
	}
}

// GetTimeline returns the timeline of the request with the given ID.
func (client *Client) GetTimeline(ctx context.Context, id string) (*Timeline, error) {
	return sendCall[Timeline](ctx, client, http.MethodGet, "requests/"+url.PathEscape(id), nil)
}

// GetSettings returns the live settings as the replica has applied them.
func (client *Client) GetSettings(ctx context.Context) (*Settings, error) {
	return sendCall[Settings](ctx, client, http.MethodGet, "settings", nil)
}

// ChangeSettings returns the new settings once a majority has stored them.
func (client *Client) ChangeSettings(ctx context.Context, change settings.Change) (*Settings, error) {
	body, err := json.Marshal(change)
	if err != nil {
		return nil, err
	}
	return sendCall[Settings](ctx, client, http.MethodPost, "settings", body)
}

// Reload makes every replica reload, and returns their results.
func (client *Client) Reload(ctx context.Context) (*ClusterReload, error) {
	return sendCall[ClusterReload](ctx, client, http.MethodPost, "reload", nil)
}

// AddReplica returns once member votes in every shard.
func (client *Client) AddReplica(ctx context.Context, member Member) error {
	return client.AddPartitionReplica(ctx, AddedMember{Member: member})
}

// AddPartitionReplica is AddReplica for a cluster that may have partitions.
func (client *Client) AddPartitionReplica(ctx context.Context, member AddedMember) error {
	body, err := json.Marshal(member)
	if err != nil {
		return err
	}
	_, _, err = client.changeMembership(ctx, http.MethodPost, "replicas", body)
	return err
}

// RemoveReplica returns once the named replica has left every shard.
func (client *Client) RemoveReplica(ctx context.Context, name string) (*Membership, error) {
	path := "replicas/" + url.PathEscape(name)
	membership, wasInProgress, err := client.changeMembership(ctx, http.MethodDelete, path, nil)
	if err == nil && wasInProgress && membership.Removed != nil && membership.Removed.Name == "" {
		membership.Removed.Name = name // The removal ended between two calls.
	}
	return membership, err
}

// changeMembership repeats the call while the change is in progress. A loss of the majority only delays such a change.
func (client *Client) changeMembership(
	ctx context.Context, method, path string, body []byte,
) (membership *Membership, wasInProgress bool, err error) {
	for ; ; time.Sleep(pollInterval) {
		membership, err = sendCall[Membership](ctx, client, method, path, body)
		switch response, ok := errors.AsType[*Error](err); {
		case ok && response.Status == http.StatusGatewayTimeout:
			wasInProgress = true
		case !ok || !wasInProgress || response.Status != http.StatusServiceUnavailable:
			return membership, wasInProgress, err
		}
	}
}

// openResponse returns a response with status 200.
func (client *Client) openResponse(ctx context.Context, method, path string, body []byte) (*http.Response, error) {
	call, err := http.NewRequestWithContext(ctx, method, client.baseURL+"/admin/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	call.Header.Set("Content-Type", "application/json")
	if client.secret != "" {
		call.Header.Set("Authorization", "Bearer "+client.secret)
	}
	response, err := client.http.Do(call)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readError(response)
	}
	return response, nil
}

func sendCall[Result any](ctx context.Context, client *Client, method, path string, body []byte) (*Result, error) {
	response, err := client.openResponse(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var result Result
	if err := json.NewDecoder(response.Body).Decode(&result); err != nil {
		return nil, fmt.Errorf("decode the response of %s: %w", response.Request.URL, err)
	}
	return &result, nil
}

func readError(response *http.Response) error {
	data, _ := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes)) // A truncated body is quoted below.
	var body errorBody
	if response.Header.Get("Content-Security-Policy") == "" || json.Unmarshal(data, &body) != nil || body.Error == nil {
		return fmt.Errorf("%s is not a replica's admin API: status %d, body %.120q", response.Request.URL, response.StatusCode, data)
	}
	body.Error.Status = response.StatusCode
	return body.Error
}
