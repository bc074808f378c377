package fleettest

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/admin"
	"lengthwise/internal/scheduling/cell"
)

const (
	callTimeout = 45 * time.Second
	// resultTimeout bounds all tries of one request, and each wait for a status.
	resultTimeout = 90 * time.Second
	retryDelay    = 100 * time.Millisecond
)

var (
	// ErrRefused reports status 429.
	ErrRefused     = errors.New("the request was refused")
	errInterrupted = errors.New("the call was interrupted")
)

// FetchReply repeats a call through one replica after the other, until one has delivered the whole stream. It returns
// the revision of a complete and correct reply, ErrRefused, or a violation.
func (fleet *Fleet) FetchReply(key string, tokenCount int) (revision string, err error) {
	urls, seenText, deadline := fleet.Gateways.URLs, "", time.Now().Add(resultTimeout)
	for index := int(xxhash.Sum64String(key) % 1000); time.Now().Before(deadline); index++ {
		text, err := fleet.readStream(urls[index%len(urls)], key, tokenCount)
		if !strings.HasPrefix(text, seenText) && !strings.HasPrefix(seenText, text) {
			return "", fmt.Errorf("request %s: expected a repetition of %q, actual %q", key, seenText, text)
		}
		if seenText = max(seenText, text); err == nil {
			return checkReply(text, tokenCount)
		} else if !errors.Is(err, errInterrupted) {
			return "", err
		}
		time.Sleep(retryDelay)
	}
	return "", fmt.Errorf("request %s: no result after %s, and the text %q", key, resultTimeout, seenText)
}

// sendCall passes the response to read.
func (fleet *Fleet) sendCall(url, body string, header http.Header, read func(*http.Response) error) error {
	ctx, cancel := context.WithTimeout(fleet.t.Context(), callTimeout)
	defer cancel()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	response, err := fleet.Gateways.Client.Do(request)
	if err != nil {
		return fmt.Errorf("%w: %w", errInterrupted, err)
	}
	defer response.Body.Close()
	return read(response)
}

func (fleet *Fleet) readStream(url, key string, tokenCount int) (text string, err error) {
	body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"%d"}]}`, tokenCount)
	header := http.Header{"Authorization": {"Bearer " + fleet.Gateways.APIKey}, "Idempotency-Key": {key}}
	err = fleet.sendCall(url+chatPath, body, header, func(response *http.Response) error {
		switch response.StatusCode {
		case http.StatusOK:
		case http.StatusTooManyRequests:
			return ErrRefused
		case http.StatusServiceUnavailable:
			return errInterrupted
		default:
			message, _ := io.ReadAll(response.Body)
			return fmt.Errorf("request %s: expected status 200, actual %d: %s", key, response.StatusCode, message)
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan(); {
			switch data, _ := strings.CutPrefix(lines.Text(), "data: "); {
			case data == "[DONE]":
				return nil
			case gjson.Get(data, "error").Exists():
				return fmt.Errorf("request %s: expected a reply, actual %s", key, data)
			default:
				text += gjson.Get(data, "choices.0.delta.content").Str
			}
		}
		return errInterrupted
	})
	return text, err
}

// checkReply requires all tokens, in order, from one revision of Model.
func checkReply(text string, tokenCount int) (revision string, err error) {
	revision, _, _ = strings.Cut(strings.TrimPrefix(text, " "+Model+"@"), ":")
	var expected strings.Builder
	for index := range tokenCount {
		expected.WriteString(formatToken(Model, revision, index))
	}
	if text != expected.String() {
		return "", fmt.Errorf("expected %d tokens of one revision of %s, actual %q", tokenCount, Model, text)
	}
	return revision, nil
}

// checkStates returns the first pool's status as one replica has it.
func (fleet *Fleet) checkStates(adminURL string, expected []cell.ServerState) (admin.PoolStatus, error) {
	var status admin.ClusterStatus
	header := http.Header{"Authorization": {"Bearer " + fleet.Gateways.ClusterSecret}}
	err := fleet.sendCall(adminURL+"/admin/v1/status", "", header, func(response *http.Response) error {
		return json.NewDecoder(response.Body).Decode(&status)
	})
	if err != nil || len(status.Pools) == 0 {
		return admin.PoolStatus{}, errors.Join(fmt.Errorf("%s gave no status", adminURL), err)
	}
	if servers := status.Pools[0].Servers; !slices.Equal(servers.States, expected) {
		err = fmt.Errorf("%s: expected the states %q, actual %q with %q", adminURL, expected, servers.States,
			servers.Reasons)
	}
	return status.Pools[0], err
}

// WaitForStates returns the pool's status once every replica shows the expected states, in the order of the URLs.
func (fleet *Fleet) WaitForStates(expected ...cell.ServerState) (pool admin.PoolStatus) {
	fleet.t.Helper()
	deadline := time.Now().Add(resultTimeout)
	for _, adminURL := range fleet.Gateways.AdminURLs {
		var err error
		for pool, err = fleet.checkStates(adminURL, expected); err != nil; pool,
			err = fleet.checkStates(adminURL, expected) {
			if time.Sleep(retryDelay); time.Now().After(deadline) {
				fleet.t.Fatalf("after %s: %v", resultTimeout, err)
			}
		}
	}
	return pool
}

// WaitUntilHealthy is WaitForStates with a healthy pod at every address.
func (fleet *Fleet) WaitUntilHealthy() admin.PoolStatus {
	fleet.t.Helper()
	return fleet.WaitForStates(slices.Repeat([]cell.ServerState{cell.ServerHealthy}, len(fleet.pods))...)
}
