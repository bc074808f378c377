package request

// IsFinished reports whether the request has its terminal result.
func (summary *Summary) IsFinished() bool {
	return summary.Status == Status_COMPLETED || summary.Status == Status_FAILED
}

// IsAbandonable reports whether the request is cancelled once no client reads or polls it.
func (summary *Summary) IsAbandonable() bool {
	return (len(summary.KeyDigest) == 0 || summary.IsReleased) && !summary.Spec.Background && !summary.IsFinished()
}

// GetLastAttempt returns the most recent attempt, or nil before the first.
func (summary *Summary) GetLastAttempt() *Attempt {
	if len(summary.Attempts) == 0 {
		return nil
	}
	return summary.Attempts[len(summary.Attempts)-1]
}

// CountSuspectFailures returns the number of server failures that the request itself may have caused:
// those since a server last generated for it without failing, or for long before failing (Stop.ResetsSuspectFailures).
func (summary *Summary) CountSuspectFailures() int {
	return int(summary.FailureCount - summary.FailureCountAtLastProgress)
}

// WithSpec returns a shallow copy of summary that has the given spec.
func (summary *Summary) WithSpec(spec *Spec) *Summary {
	return &Summary{
		Id:                         summary.Id,
		Spec:                       spec,
		Status:                     summary.Status,
		AcceptTime:                 summary.AcceptTime,
		StartTime:                  summary.StartTime,
		FirstTokenTime:             summary.FirstTokenTime,
		FinishTime:                 summary.FinishTime,
		Attempts:                   summary.Attempts,
		AttemptCount:               summary.AttemptCount,
		PreemptionCount:            summary.PreemptionCount,
		FailureCount:               summary.FailureCount,
		FailureCountAtLastProgress: summary.FailureCountAtLastProgress,
		Pinned:                     summary.Pinned,
		Result:                     summary.Result,
		Serial:                     summary.Serial,
		KeyDigest:                  summary.KeyDigest,
		AcceptClock:                summary.AcceptClock,
		WaitClock:                  summary.WaitClock,
		OmittedPauseDuration:       summary.OmittedPauseDuration,
		Silences:                   summary.Silences,
		OmittedSilenceDuration:     summary.OmittedSilenceDuration,
		DeliveryClaimant:           summary.DeliveryClaimant,
		IsReleased:                 summary.IsReleased,
		IsCancelled:                summary.IsCancelled,
		UnreadDuration:             summary.UnreadDuration,
		WasPolled:                  summary.WasPolled,
		MaxContextLength:           summary.MaxContextLength,
		ProfileId:                  summary.ProfileId,
		LossCount:                  summary.LossCount,
		PollClock:                  summary.PollClock,
		StagedOutput:               summary.StagedOutput,
		DiscardedOutputs:           summary.DiscardedOutputs,
		unknownFields:              summary.unknownFields,
	}
}

// The values of Spec.ServiceTier.
const (
	TierDefault  = "default"
	TierFlex     = "flex"
	TierPriority = "priority"
)

// IsBodyChunked reports whether the body of a stored request has to be loaded through the body store.
func (spec *Spec) IsBodyChunked() bool { return spec.IsBodyDelta || len(spec.BodyChunks) > 0 }

// WithBody returns a shallow copy of spec that has the given body.
func (spec *Spec) WithBody(body []byte) *Spec {
	return &Spec{
		Caller:              spec.Caller,
		Model:               spec.Model,
		Endpoint:            spec.Endpoint,
		Body:                body,
		PredictorInput:      spec.PredictorInput,
		Fingerprint:         spec.Fingerprint,
		Presentation:        spec.Presentation,
		Background:          spec.Background,
		Continuable:         spec.Continuable,
		MaxTokenCount:       spec.MaxTokenCount,
		PromptTokenCount:    spec.PromptTokenCount,
		AffinityKey:         spec.AffinityKey,
		Survival:            spec.Survival,
		Traceparent:         spec.Traceparent,
		MaxWait:             spec.MaxWait,
		AcceptanceDelay:     spec.AcceptanceDelay,
		OffersTools:         spec.OffersTools,
		Traits:              spec.Traits,
		Retriable:           spec.Retriable,
		CallTimeout:         spec.CallTimeout,
		LowPriority:         spec.LowPriority,
		ServiceTier:         spec.ServiceTier,
		KeepsBody:           spec.KeepsBody,
		Transient:           spec.Transient,
		BodyChunks:          spec.BodyChunks,
		IsBodyDelta:         spec.IsBodyDelta,
		Tracestate:          spec.Tracestate,
		ReceiveTime:         spec.ReceiveTime,
		ChunkedByteCount:    spec.ChunkedByteCount,
		PresentationChunks:  spec.PresentationChunks,
		PrefixHashes:        spec.PrefixHashes,
		ChoiceCount:         spec.ChoiceCount,
		PrefixKey:           spec.PrefixKey,
		RequestedModel:      spec.RequestedModel,
		Adapter:             spec.Adapter,
		EndUser:             spec.EndUser,
		BatchId:             spec.BatchId,
		AdditionalToolCount: spec.AdditionalToolCount,
		unknownFields:       spec.unknownFields,
	}
}

// WithPresentation returns a shallow copy of spec that has the given presentation.
func (spec *Spec) WithPresentation(presentation []byte) *Spec {
	copied := spec.WithBody(spec.Body)
	copied.Presentation = presentation
	return copied
}

// GetQueueTime returns when the request began to wait for its first slot, in Unix microseconds.
func (summary *Summary) GetQueueTime() int64 {
	return summary.AcceptTime - summary.Spec.GetAcceptanceDelay()
}
