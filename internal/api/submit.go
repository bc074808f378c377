package api

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/alias"
	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// maxSpecBytes keeps a request and the rest of its batch within one log entry (replication.MaxProposalBytes).
// A spec can be several times larger than the body, because a Response repeats its parameters.
const maxSpecBytes = 56 << 20

// createRequest answers the POST of any protocol.
func createRequest(call *call) error {
	key, resumeAfter, err := parseRetryHeaders(call.request)
	if err != nil {
		return err
	}
	call.observation.Resumed = resumeAfter != eventstream.FromStart
	spec, err := call.submitRequest(key)
	if err != nil {
		return err
	}
	defer call.endFailedDelivery()
	switch {
	case call.observation.Stream:
		return call.streamStored(resumeAfter, newRenderer)
	case !spec.Background:
		call.announceAcceptance()
		return call.writeView(call.waitForSuccess, call.protocol.EncodeResult)
	case key != "":
		return call.writeView(call.readLocalView, call.protocol.EncodeResult)
	default: // This must not fail: a client would retry and start a second generation.
		return call.writeResult(call.protocol.EncodeResult(call.observation.ID, request.View{Summary: &request.Summary{Spec: spec}}))
	}
}

// submitRequest stores the call's request or finds it. It returns the spec without its body, which the call must not retain.
func (call *call) submitRequest(key string) (*request.Spec, error) {
	defer call.releaseBody()
	ctx, leaveGate := call.observeDeferral()
	defer leaveGate()
	body, err := call.readAdmittedBody(key)
	if err != nil {
		call.scheduleRetry(key, body, err)
		return nil, err
	}
	if call.observation.Resumed { // The events of a new request would be spliced onto those that the client has.
		return call.findStoredRequest(key, body, errResumptionKeyUnknown)
	}
	spec, err := call.submitBody(ctx, key, body)
	if key != "" && isContentError(err) {
		return call.findStoredRequest(key, body, err)
	}
	call.scheduleRetry(key, body, err)
	return spec, err
}

// observeDeferral returns the context of a submission, and the function that must end its turn in the gate. A call
// that waits for a slot uses no CPU, and its body is no backlog.
func (call *call) observeDeferral() (ctx context.Context, leaveGate func()) {
	leaveGate = sync.OnceFunc(call.leaveGate)
	return deferral.WithObserver(call.request.Context(), func(time.Duration) {
		leaveGate()
		call.server.uploadGate.remove(call)
	}), leaveGate
}

func (call *call) submitBody(ctx context.Context, key string, body []byte) (*request.Spec, error) {
	spec, sequence, err := call.parseSpec(ctx, key, body)
	if err != nil {
		return nil, err
	}
	maxWait, err := parseMaxWait(call.request.Header)
	if err != nil {
		return nil, err
	}
	spec.MaxWait = maxWait.Microseconds()
	retryCount, isSDK := parseRetryCount(call.request.Header)
	if spec.Retriable = isSDK && key == ""; spec.Retriable {
		spec.CallTimeout = parseCallTimeout(call.request.Header).Microseconds()
	}
	if err := call.admitNewReader(key, spec); err != nil {
		return nil, err
	}
	var id request.ID
	isAttached := false
	if spec.Retriable && retryCount > 0 {
		id, isAttached = call.backend.AttachRetry(call.request.Context(), spec)
	}
	parseTime := time.Now()
	if !isAttached {
		submitSpec := func(spec *request.Spec) (request.ID, error) { return call.backend.Submit(ctx, spec, key) }
		if spec, id, err = sequence.submit(ctx, spec, submitSpec); err != nil {
			if retryCount == 0 { // A retry repeats demand that the first refusal has counted.
				call.observation.UnservedSpec = spec.WithBody(nil)
			}
			return nil, err
		}
	}
	phasetrace.RecordAt(id, phasetrace.Received, call.observation.StartTime)
	phasetrace.RecordAt(id, phasetrace.Parsed, parseTime)
	call.setRequestID(id)
	call.isDelivering = spec.Retriable
	return spec.WithBody(nil), nil
}

// parseSpec returns the request that body describes. sequence is nil unless its model has fallbacks.
func (call *call) parseSpec(
	ctx context.Context, key string, body []byte,
) (spec *request.Spec, sequence *poolSequence, err error) {
	submitted, err := call.parseSubmission(key, body)
	if err != nil {
		return nil, nil, err
	}
	target, targets, err := call.selectTarget(submitted.Chat)
	if err != nil {
		return nil, nil, err
	}
	call.observation.Stream = submitted.Chat.Stream
	if targets == nil {
		spec, err = call.buildSpec(submitted, target)
		return spec, nil, err
	}
	sequence = &poolSequence{call: call, submitted: submitted, targets: targets}
	spec, err = sequence.buildFirstSpec(ctx)
	return spec, sequence, err
}

// endDelivery tells the backend, once, whether the client of a retriable request gets a response that an SDK does not retry.
func (call *call) endDelivery(isDelivered bool) {
	if call.isDelivering {
		call.isDelivering = false
		call.backend.EndDelivery(call.observation.ID, isDelivered)
	}
}

// endFailedDelivery precedes an error response. A request that an SDK's retry may take must not also be reachable by
// its ID, because the retry of another call with an equal body could then share it.
func (call *call) endFailedDelivery() {
	header := call.writer.Header()
	isFinal := header.Get("X-Should-Retry") == "false"
	if call.isDelivering && !isFinal {
		RemoveRequestID(header)
	}
	call.endDelivery(isFinal)
}

// readAdmittedBody enters the gate after the upload, which is cheap but as slow as the client. A refusal then keeps
// the connection.
func (call *call) readAdmittedBody(key string) ([]byte, error) {
	if err := call.admitUpload(key, call.request.ContentLength); err != nil {
		return nil, err
	}
	body, err := call.readBody()
	if err != nil {
		return nil, err
	}
	return body, call.enterGate(key)
}

// parseSubmission parses body a second time if it refers to stored responses.
func (call *call) parseSubmission(key string, body []byte) (Submission, error) {
	options := ParseOptions{
		Responses: responses.Options{MaxBytes: int(call.server.options.Limits.MaxBodyBytes)},
	}
	submitted, err := call.parseBody(body, int64(len(body)), options)
	if err != nil || len(submitted.Missing) == 0 {
		return submitted, err
	}
	reservedForBody := call.bodyMemory.GetSize()
	if options.Responses.Histories, err = call.loadHistories(submitted.Missing); err != nil {
		return Submission{}, err
	}
	expandedSize := int64(len(body)) + call.bodyMemory.GetSize() - reservedForBody
	if err := call.admitUpload(key, expandedSize); err != nil {
		return Submission{}, err
	}
	return call.parseBody(body, expandedSize, options)
}

// buildSpec returns the request as it runs on target. It leaves submitted unchanged.
func (call *call) buildSpec(submitted Submission, target alias.Target) (*request.Spec, error) {
	chat := submitted.Chat
	spec := call.buildTargetSpec(chat, target)
	spec.Fingerprint = submitted.Fingerprint
	spec.Presentation, spec.AdditionalToolCount = submitted.Presentation, submitted.AdditionalToolCount
	options, input := &call.server.options, chat.BuildPredictorInput(spec.Caller)
	if options.Predict != nil {
		survival := options.Predict(target.Pool, input)
		spec.Survival = survival[:]
	} else {
		spec.PredictorInput = input.Encode()
	}
	if spec.Background = submitted.Background; spec.Background && openai.HasTrait(spec, openai.TraitUnstreamed) {
		spec.Traits ^= uint32(openai.TraitUnstreamed | openai.TraitUnstreamedBackground)
	}
	if spec.OffersTools {
		if err := applyStreamToolCalls(call.request.Header, spec); err != nil {
			return nil, err
		}
	}
	spec.KeepsBody = submitted.KeepsBody
	spec.ServiceTier, spec.Transient = chat.ServiceTier, chat.Transient
	spec.LowPriority = spec.ServiceTier == request.TierFlex
	if size := spec.SizeVT(); size > maxSpecBytes {
		return nil, newError(http.StatusRequestEntityTooLarge, "request_too_large",
			"The request takes %d bytes in stored form; expected at most %d.", size, maxSpecBytes)
	}
	return spec, nil
}

// waitForSuccess returns the request's terminal view, or its failure as an error.
func (call *call) waitForSuccess() (request.View, error) {
	subscription, err := call.openSubscription()
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	call.countBatch(0) // The resultRenderer counts the response.
	// Only the first output, for its timing, much growth, for the reader budget, and the end need this goroutine.
	var hasSeenOutput atomic.Bool
	var countedSize atomic.Int64
	subscription.SetInlineReader(func() bool {
		view, err := subscription.Read()
		hasGrown := int64(view.CountReceivedBytes()) > countedSize.Load()+overload.SmallBytes
		return err == nil && !view.IsFinished() && hasSeenOutput.Swap(len(view.Output) > 0) && !hasGrown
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
		call.countReader(view)
		countedSize.Store(int64(view.CountReceivedBytes()))
		select {
		case <-subscription.Updates():
		case <-call.request.Context().Done():
			return view, errAborted
		}
	}
}
