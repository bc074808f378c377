package api

import (
	"net/http"
	"time"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// maxHeaderHold bounds the time for which a running request's headers, and so its ID, wait for the server's answer.
const maxHeaderHold = 500 * time.Millisecond

type rendererBuilder func(request.ID, *request.Spec) (eventstream.Renderer, error)

// streamRetrieved answers a streaming GET. The linearizable read keeps a lagging replica from sending a deleted result.
func (call *call) streamRetrieved(resumeAfter int, buildRenderer rendererBuilder) error {
	if _, err := call.getView(); err != nil {
		return err
	}
	return call.streamStored(resumeAfter, buildRenderer)
}

// streamStored sends the events of an existing request whose numbers exceed resumeAfter.
func (call *call) streamStored(resumeAfter int, buildRenderer rendererBuilder) error {
	call.observation.Stream, call.observation.Resumed = true, resumeAfter != eventstream.FromStart
	subscription, err := call.openSubscription()
	if err != nil {
		return err
	}
	defer subscription.Close()
	view, err := subscription.Read()
	if err != nil {
		return err
	}
	// A client without a key would repeat its POST as a second request, so admitNewReader alone decides on that.
	if call.isResumable() {
		if err := call.admitReader(view, true); err != nil {
			return err
		}
	}
	renderer, err := buildRenderer(call.observation.ID, view.GetSpec())
	if err != nil {
		return err
	}
	stream := call.newStream(eventstream.NewCursor(renderer, resumeAfter))
	defer stream.activity.isClosed.Store(true)
	if call.request.Method == http.MethodPost && resumeAfter == eventstream.FromStart {
		return stream.followSubscription(subscription)
	}
	err = stream.writeFirstBatch(view, resumeAfter)
	if err != nil || call.request.Method == http.MethodHead || call.observation.Status == http.StatusNoContent {
		return err
	}
	return stream.followSubscription(subscription)
}

// writeFirstBatch checks that event resumeAfter exists. If the local view lacks
// it, a linearizable read tells a lagging replica from an invalid number.
func (stream *stream) writeFirstBatch(view request.View, resumeAfter int) error {
	stream.recordView(view)
	batch, _ := stream.cursor.Advance(make([]byte, chunkHeaderBytes), hideRestartableOutput(view))
	if stream.cursor.GetLastNumber() < resumeAfter && !stream.cursor.HasEnded() {
		latest, err := stream.getView()
		if err != nil {
			return err
		}
		batch, _ = stream.cursor.Advance(batch, latest)
	}
	if lastNumber := stream.cursor.GetLastNumber(); lastNumber < resumeAfter {
		return openai.NewInvalidRequestError(lastEventIDHeader, "invalid_event_id",
			"Cannot resume after event %d: the stream's latest event is %d.", resumeAfter, lastNumber)
	}
	if stream.cursor.HasEnded() && stream.cursor.GetLastNumber() == resumeAfter && isReconnection(stream.request) {
		stream.writeHeader(http.StatusNoContent) // After any 200, an EventSource reconnects again.
		return nil
	}
	return stream.writeBatch(batch, true)
}

// isReconnection excludes the SDKs' starting_after, because OpenAI's for Node fails on a response without a body.
func isReconnection(httpRequest *http.Request) bool {
	return httpRequest.Method == http.MethodGet && httpRequest.Header.Get(lastEventIDHeader) != ""
}

// beginHeaderHold delays the headers until the first output, with which they share
// one write, so that a rejection by the server can still set the status.
func (stream *stream) beginHeaderHold() {
	stream.holdTimer = time.AfterFunc(maxHeaderHold, stream.activity.signalIdle)
}

func (stream *stream) endHeaderHold() {
	if stream.holdTimer != nil {
		stream.holdTimer.Stop()
		stream.holdTimer = nil
	}
}

// checkHeaderHold reports whether view leaves the headers held. It returns the server's rejection as an error.
func (stream *stream) checkHeaderHold(view request.View) (isHeld bool, err error) {
	if stream.observation.Status != 0 || len(view.Output) > 0 {
		return false, nil
	}
	if failure := view.GetResult().GetFailure(); openai.IsRejection(failure) {
		return false, stream.newTerminalError(failure)
	}
	// A rejected request is queued again until a second server confirms the rejection.
	isBetweenAttempts := view.GetAttemptCount() > 0 && !view.IsFinished()
	return stream.holdTimer != nil && (view.Status == request.Status_RUNNING || isBetweenAttempts), nil
}
