package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/history"
)

// CheckReachable returns an error unless at least one URL answers a request for its models and accepts the API key.
func CheckReachable(ctx context.Context, options Options) error {
	const responseTimeout = 10 * time.Second
	options = options.applyDefaults()
	if err := options.validate(); err != nil {
		return err
	}
	var failures error
	for _, baseURL := range options.URLs {
		target, err := newTarget(baseURL, options)
		if err != nil {
			return err
		}
		statusCode, _, err := target.fetchResource(ctx, "/v1/models", responseTimeout)
		target.closeIdleConnections(0)
		if statusCode == http.StatusUnauthorized {
			err = errors.New("HTTP 401: the API key is missing or invalid")
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, fmt.Errorf("reach %s: %w", baseURL, err))
	}
	return failures
}

// readStatus reads the stored result from a replica other than the one that served the stream.
func (client *client) readStatus(ctx context.Context, requestID string) *history.StatusRead {
	client.resetRetries()
	for client.scheduleRetry() && timing.SleepUntil(ctx, client.sendTime) {
		statusCode, body, err := client.getTarget().fetchResource(ctx, requestsPath+url.PathEscape(requestID), client.runner.options.SilenceTimeout)
		if err != nil || statusCode >= http.StatusInternalServerError {
			client.getTarget().recordFailure()
			continue
		}
		fields := gjson.GetManyBytes(body, "status", "error.code", "output_text")
		return &history.StatusRead{
			UrlIndex: int32(client.targetIndex), HttpStatus: int32(statusCode),
			Status: fields[0].String(), ErrorCode: fields[1].String(), TextDigest: xxhash.Sum64String(fields[2].String()),
		}
	}
	return &history.StatusRead{}
}

func (target *target) fetchResource(ctx context.Context, path string, silenceTimeout time.Duration) (statusCode int, body []byte, err error) {
	call, err := target.prepareCall(ctx, httpRequest{method: http.MethodGet, path: path})
	if err != nil {
		return 0, nil, err
	}
	defer call.release()
	response, err := call.send(silenceTimeout)
	if err != nil {
		return 0, nil, err
	}
	body, err = response.readBody()
	return response.statusCode, body, err
}
