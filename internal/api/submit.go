package api

import (
	"net/http"
	"sync/atomic"

	"lengthwise/internal/api/completion"
	"lengthwise/internal/api/fingerprint"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// maxSpecBytes keeps a request and the rest of its batch within one log entry (replication.MaxProposalBytes).
// A spec can be several times larger than the body, because a Response repeats parameters in escaped form.
const maxSpecBytes = 56 << 20

// submission is a parsed request body of any endpoint.
type submission struct {
	parsed       *openai.Request
	fingerprint  []byte
	presentation presentation
	background   bool
}

// acceptance is what a call needs after Submit.
type acceptance struct {
	// spec holds only the fields that rendering uses, so that the call does not retain the body.
	spec        *request.Spec
	resumeAfter int
	hasKey      bool
}

func newCompletionHandler(endpoint request.Endpoint) handler {
	parseBody := func(body []byte) (submission, error) {
		parsed, err := openai.ParseRequest(endpoint, body)
		if err != nil {
			return submission{}, err
		}
		return submission{
			parsed: parsed, fingerprint: fingerprint.Compute(endpoint.String(), parsed.Body),
			presentation: newCompletionPresentation(parsed.IncludeUsage),
		}, nil
	}
	return func(call *call) error {
		accepted, err := call.submitRequest(parseBody)
		if err != nil {
			return err
		}
		if call.observation.Stream {
			return call.streamStored(accepted.resumeAfter, newRenderer)
		}
		view, err := call.waitForSuccess()
		if err != nil {
			return err
		}
		return call.writeResult(completion.BuildResult(call.observation.ID, view))
	}
}

func (call *call) submitRequest(parseBody func([]byte) (submission, error)) (acceptance, error) {
	defer call.releaseBody()
	key, resumeAfter, err := parseRetryHeaders(call.request.Header)
	if err != nil {
		return acceptance{}, err
	}
	submitted, err := call.readSubmission(parseBody)
	if err != nil {
		return acceptance{}, err
	}
	if err := call.selectModel(submitted.parsed.Model); err != nil {
		return acceptance{}, err
	}
	call.observation.Stream = submitted.parsed.Stream
	spec := call.buildSpec(submitted)
	if size := spec.SizeVT(); size > maxSpecBytes {
		return acceptance{}, newError(http.StatusRequestEntityTooLarge, "request_too_large",
			"The request takes %d bytes in stored form; expected at most %d.", size, maxSpecBytes)
	}
	var id request.ID
	err = call.server.uploadPacer.runSubmission(call.request.Context(), len(spec.Body), func() (err error) {
		id, err = call.backend.Submit(call.request.Context(), spec, key)
		return err
	})
	if err != nil {
		return acceptance{}, err
	}
	call.setRequestID(id)
	renderingSpec := &request.Spec{Model: spec.Model, Endpoint: spec.Endpoint, Presentation: spec.Presentation, Background: spec.Background}
	return acceptance{spec: renderingSpec, resumeAfter: resumeAfter, hasKey: key != ""}, nil
}

// readSubmission parses large bodies on at most a quarter of the processors, so
// that they do not delay other calls. See journal/large-request-bodies.md.
func (call *call) readSubmission(parseBody func([]byte) (submission, error)) (submission, error) {
	body, err := call.readBody()
	if err != nil {
		return submission{}, err
	}
	if len(body) > smallBodyBytes {
		if err := call.server.largeBodyParsers.Acquire(call.request.Context(), 1); err != nil {
			return submission{}, err
		}
		defer call.server.largeBodyParsers.Release(1)
	}
	return parseBody(body)
}

func (call *call) buildSpec(submitted submission) *request.Spec {
	caller := call.observation.Caller
	survival := call.server.options.Predict(submitted.parsed.Model, submitted.parsed.BuildPredictorInput(caller))
	spec := submitted.parsed.BuildSpec(caller)
	spec.Fingerprint = submitted.fingerprint
	spec.Presentation = submitted.presentation
	spec.Background = submitted.background
	spec.Survival = survival[:]
	spec.Traceparent = call.observation.Traceparent
	return spec
}

// waitForSuccess returns the request's terminal view, or its failure as an error.
func (call *call) waitForSuccess() (request.View, error) {
	subscription, err := call.openSubscription()
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	// Only the first output, for its timing, and the end need this goroutine.
	var hasSeenOutput atomic.Bool
	subscription.SetInlineReader(func() bool {
		view, err := subscription.Read()
		return err == nil && !view.IsFinished() && hasSeenOutput.Swap(len(view.Output) > 0)
	})
	for {
		view, err := subscription.Read()
		if err != nil {
			return view, err
		}
		call.recordView(view)
		if failure := view.GetResult().GetFailure(); failure != nil {
			return view, call.newTerminalError(failure)
		}
		if view.GetResult() != nil {
			return view, nil
		}
		select {
		case <-subscription.Updates():
		case <-call.request.Context().Done():
			return view, errAborted
		}
	}
}
