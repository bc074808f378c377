package api

import (
	"bytes"
	"errors"
	"net/http"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

var errResumptionKeyUnknown = openai.NewInvalidRequestError(lastEventIDHeader, "invalid_event_id",
	"Cannot resume after Last-Event-ID: no request has this Idempotency-Key, or the key has expired.")

// findStoredRequest returns the spec of the request that key names, or absenceError. It neither stores a request nor
// translates body, so it does not depend on the models and responses that body names.
func (call *call) findStoredRequest(key string, body []byte, absenceError error) (*request.Spec, error) {
	ctx, caller := call.request.Context(), call.observation.Caller
	id, isFound, err := call.backend.FindKey(ctx, caller, key)
	if err != nil {
		return nil, err
	}
	if !isFound {
		return nil, absenceError
	}
	document, err := openai.ValidateJSON(body)
	if err != nil {
		return nil, err
	}
	view, err := call.backend.Get(ctx, caller, id)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(view.Spec.Fingerprint, call.protocol.ComputeFingerprint(document)) {
		return nil, request.ErrKeyConflict
	}
	call.observation.Model = view.Spec.Model
	call.observation.Stream = document.GetRootField().GetMember("stream").Bool()
	if err := call.admitNewReader(key, view.Spec); err != nil {
		return nil, err
	}
	call.setRequestID(id)
	return view.Spec.WithBody(nil), nil
}

// isContentError reports whether the content of a call has caused err. That content may have been accepted earlier,
// before the removal of a model, the expiry, loss or outage of a previous response, or a change of version.
func isContentError(err error) bool {
	apiError, ok := errors.AsType[*openai.Error](err)
	return ok && apiError.Status < http.StatusTooManyRequests || errors.Is(err, errHistoryUnreadable)
}
