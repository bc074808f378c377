package admin

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
)

const maxListedCount = 100

// PausedRequests is the body of GET /admin/v1/paused.
type PausedRequests struct {
	Count int `json:"count"`
	// Requests holds the maxListedCount whose current pause is the longest, in that order.
	Requests []PausedRequest `json:"requests"`
}

// PausedRequest is a request that has started and now waits for a slot or for its client.
type PausedRequest struct {
	ID         string  `json:"id"`
	Model      string  `json:"model"`
	Caller     string  `json:"caller"`
	Pause      float64 `json:"pause_ms"`
	Age        float64 `json:"age_ms"`
	TokenCount int     `json:"token_count"`
	// StopReason tells why its last attempt ended. See telemetry.Phase.
	StopReason string `json:"stop_reason"`
}

// listLocalPaused reads this replica's copy of every shard, so it needs no majority. An empty model selects all.
func (server *Server) listLocalPaused(call *http.Request) (PausedRequests, error) {
	var views []request.View
	model := call.URL.Query().Get("model")
	for _, shard := range server.options.Store.GetShards() {
		for _, view := range shard.ListLive() {
			if view.Status == request.Status_PAUSED && (model == "" || model == view.Spec.Model) {
				views = append(views, view)
			}
		}
	}
	slices.SortFunc(views, func(left, right request.View) int {
		return cmp.Compare(left.GetLastAttempt().GetStopTime(), right.GetLastAttempt().GetStopTime())
	})
	measureAge := func(start int64) float64 {
		return telemetry.ConvertToMilliseconds(max(0, time.Since(time.UnixMicro(start))))
	}
	paused := PausedRequests{Count: len(views), Requests: []PausedRequest{}}
	for _, view := range views[:min(len(views), maxListedCount)] {
		attempt := view.GetLastAttempt()
		paused.Requests = append(paused.Requests, PausedRequest{
			ID: request.ID(view.Id).String(), Model: view.Spec.Model, Caller: view.Spec.Caller,
			Pause: measureAge(attempt.GetStopTime()), Age: measureAge(view.AcceptTime), TokenCount: view.TokenCount,
			StopReason: telemetry.DescribeStop(attempt),
		})
	}
	return paused, nil
}

// ListPaused returns the paused requests of model, or of all pools if it is empty.
func (client *Client) ListPaused(ctx context.Context, model string) (*PausedRequests, error) {
	return sendCall[PausedRequests](ctx, client, http.MethodGet, "paused?model="+url.QueryEscape(model), nil)
}
