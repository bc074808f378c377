package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"lengthwise/internal/tools/simserver"
)

const statusTimeout = 10 * time.Second

// ReadServerLateness returns the sum of the lateness histograms of the simulated servers at urls.
// apiKey may be empty.
func ReadServerLateness(ctx context.Context, urls []string, apiKey string) (simserver.LatenessHistogram, error) {
	var total simserver.LatenessHistogram
	for _, url := range urls {
		status, err := readServerStatus(ctx, url, apiKey)
		if err != nil {
			return total, fmt.Errorf("read the status of simulated server %s: %w", url, err)
		}
		for index, count := range status.FirstTokenLateness {
			total[index] += count
		}
	}
	return total, nil
}

func readServerStatus(ctx context.Context, url, apiKey string) (status simserver.Status, err error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	target, err := newTarget(url, Options{APIKey: apiKey})
	if err != nil {
		return status, err
	}
	defer target.closeIdleConnections(0)
	call, err := target.prepareCall(ctx, httpRequest{method: http.MethodGet, path: simserver.StatusPath})
	if err != nil {
		return status, err
	}
	defer call.release()
	response, err := call.send(statusTimeout)
	if err != nil {
		return status, err
	}
	if response.statusCode != http.StatusOK {
		return status, fmt.Errorf("status=%d, expected 200", response.statusCode)
	}
	body, err := response.readBody()
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(body, &status)
}
