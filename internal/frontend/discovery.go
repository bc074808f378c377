package frontend

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api"
	"lengthwise/internal/frontend/protocol"
)

const (
	discoveryTimeout  = 3 * time.Second
	maxDiscoveryBytes = 1 << 20
)

// errMisconfigured marks the answers that a later try would repeat.
var errMisconfigured = errors.New("every --url has refused this front end")

type discoveryResult struct {
	replicas []protocol.Replica
	err      error
	// isFinal is set if the URL has answered, and is no replica or has another secret.
	isFinal bool
}

// discoverReplicas asks all URLs at once, and returns the first list. The links authenticate its addresses.
func (frontend *frontend) discoverReplicas(ctx context.Context) ([]protocol.Replica, error) {
	options := &frontend.options
	client := &http.Client{
		Transport:     &http.Transport{DialContext: options.Dial, TLSClientConfig: options.ReplicaTLS, DisableKeepAlives: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	results := make(chan discoveryResult, len(options.URLs))
	for _, baseURL := range options.URLs {
		go func() { results <- fetchReplicas(ctx, client, baseURL, frontend.credentials.Load().discoveryToken) }()
	}
	var failures []string
	isFinal := true
	for range options.URLs {
		result := <-results
		if result.err == nil {
			return result.replicas, nil
		}
		failures, isFinal = append(failures, result.err.Error()), isFinal && result.isFinal
	}
	if slices.Sort(failures); isFinal {
		return nil, fmt.Errorf("%w:\n%s", errMisconfigured, strings.Join(failures, "\n"))
	}
	return nil, errors.New(strings.Join(failures, "; "))
}

func fetchReplicas(ctx context.Context, client *http.Client, baseURL, token string) discoveryResult {
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+api.DiscoveryPath, nil)
	if err != nil {
		return discoveryResult{err: err, isFinal: true}
	}
	call.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(call)
	if err != nil {
		return discoveryResult{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxDiscoveryBytes))
	var discovery protocol.Discovery
	switch status := response.StatusCode; {
	case err != nil:
		return discoveryResult{err: fmt.Errorf("%s: %w", baseURL, err)}
	case status == http.StatusOK && json.Unmarshal(body, &discovery) == nil && len(discovery.Replicas) > 0:
		return discoveryResult{replicas: discovery.Replicas}
	case status == http.StatusTooManyRequests || status >= http.StatusInternalServerError:
		return discoveryResult{err: fmt.Errorf("%s: status=%d", baseURL, status)}
	case gjson.GetBytes(body, "error.code").Str == api.CodeInvalidFrontendSecret:
		return discoveryResult{err: fmt.Errorf("%s: %s", baseURL, gjson.GetBytes(body, "error.message").Str), isFinal: true}
	default:
		return discoveryResult{isFinal: true, err: fmt.Errorf(
			"%s: status=%d, expected the listen address of a replica of release 0.5 or later, with its scheme", baseURL, status)}
	}
}
