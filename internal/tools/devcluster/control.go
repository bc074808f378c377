package devcluster

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"lengthwise/internal/base/timing"
)

const (
	controlTimeout = 5 * time.Second
	pollInterval   = 20 * time.Millisecond
)

func newControlClient() *http.Client {
	// The client only reaches the cluster's own children, whose test certificates have no trusted issuer.
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	return &http.Client{Timeout: controlTimeout, Transport: transport}
}

// sendRequest returns the body of a response with status 200. bearerKey may be empty.
func (c *Cluster) sendRequest(ctx context.Context, method, url, bearerKey string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if bearerKey != "" {
		request.Header.Set("Authorization", "Bearer "+bearerKey)
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: status %d: %s", method, url, response.StatusCode, responseBody)
	}
	return responseBody, err
}

func fetchJSON[Result any](ctx context.Context, c *Cluster, url, bearerKey string) (result Result, err error) {
	body, err := c.sendRequest(ctx, http.MethodGet, url, bearerKey, nil)
	if err == nil {
		err = json.Unmarshal(body, &result)
	}
	return result, err
}

// waitUntilHealthy polls url until it answers 200, process exits or ctx ends.
func (c *Cluster) waitUntilHealthy(ctx context.Context, process *Process, url string) error {
	for {
		_, err := c.sendRequest(ctx, http.MethodGet, url, "", nil)
		if !process.IsRunning() {
			return fmt.Errorf("%s is not running; its output ends with:\n%s", process.Name, process.ReadLogTail())
		}
		if err == nil {
			return nil
		}
		if !timing.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%s is not ready: %w; its output ends with:\n%s", process.Name, err, process.ReadLogTail())
		}
	}
}
