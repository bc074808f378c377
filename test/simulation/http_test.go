package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/scheduling/cell"
)

const (
	clientHost   = "client"
	chatPath     = "/v1/chat/completions"
	requestsPath = "/v1/requests/"
	adminPort    = ":9080"
	callTimeout  = 10 * time.Second
	// statusTimeout is short, so that a silent replica does not delay the selection of a target.
	statusTimeout = 100 * time.Millisecond
)

// httpCall is one HTTP request on the simulated network.
type httpCall struct {
	method, address, path string
	body, idempotencyKey  string
	lastEventID           string
	// maxWait is sent in x-llm-d-slo-ttft-ms unless it is 0.
	maxWait time.Duration
}

type httpReply struct {
	statusCode int
	requestID  string
	// body is empty for an event stream, which is closed after its headers.
	body []byte
}

// replicaStatus is the part of GET /admin/v1/replica that the simulation reads.
type replicaStatus struct {
	Shards []struct {
		Leader string `json:"leader"`
	} `json:"shards"`
	Cells []cell.CellStatus `json:"cells"`
}

func (c *cluster) openCall(ctx context.Context, call httpCall) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, call.method, "http://"+call.address+call.path, strings.NewReader(call.body))
	if err != nil {
		return nil, err
	}
	token := apiKey
	if strings.HasPrefix(call.path, "/admin/") {
		token = clusterSecret
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	if call.idempotencyKey != "" {
		request.Header.Set("Idempotency-Key", call.idempotencyKey)
	}
	if call.lastEventID != "" {
		request.Header.Set("Last-Event-ID", call.lastEventID)
	}
	if call.maxWait > 0 {
		request.Header.Set("X-Llm-D-Slo-Ttft-Ms", fmt.Sprint(call.maxWait.Milliseconds()))
	}
	return c.client.Do(request)
}

func (c *cluster) sendCall(call httpCall, timeout time.Duration) (httpReply, error) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	response, err := c.openCall(ctx, call)
	if err != nil {
		return httpReply{}, err
	}
	defer response.Body.Close()
	reply := httpReply{statusCode: response.StatusCode, requestID: response.Header.Get("X-Request-Id")}
	if !strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
		reply.body, err = io.ReadAll(response.Body)
	}
	return reply, err
}

// fetchBody returns an error for any status but 200.
func (c *cluster) fetchBody(call httpCall, timeout time.Duration) ([]byte, error) {
	reply, err := c.sendCall(call, timeout)
	if err == nil && reply.statusCode != http.StatusOK {
		err = fmt.Errorf("%s%s: status=%d, expected 200: %s", call.address, call.path, reply.statusCode, reply.body)
	}
	return reply.body, err
}

// buildShortRequest varies the prompt, because equal prompts go to the same cell.
func (r *replica) buildShortRequest() httpCall {
	body := fmt.Sprintf(`{"model":"sim","max_tokens":8,"messages":[{"role":"user","content":"%s"}]}`, formatTime(time.Now()))
	return httpCall{method: http.MethodPost, address: r.Listen, path: chatPath, body: body}
}

func (r *replica) fetchStatus() (status replicaStatus, err error) {
	body, err := r.cluster.fetchBody(httpCall{address: r.Admin, path: "/admin/v1/replica"}, statusTimeout)
	if err == nil {
		err = json.Unmarshal(body, &status)
	}
	return status, err
}

// checkReady accepts a replica whose partition has finished its drain.
func (r *replica) checkReady() error {
	body, err := r.cluster.fetchBody(httpCall{address: r.Listen, path: "/readyz"}, callTimeout)
	if strings.Contains(string(body), "partition "+r.Partition+" is retired") {
		return nil
	}
	return err
}

func (c *cluster) checkReady() error {
	for _, r := range slices.Concat(c.replicas, c.listEntries()[:len(c.frontends)]) {
		if err := r.checkReady(); err != nil {
			return err
		}
	}
	return nil
}
