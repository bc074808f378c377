package api

import (
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/api/responses"
	"lengthwise/internal/request"
)

// maxConcurrentHistoryReads lets the references of one request share read barriers, and bounds their memory.
const maxConcurrentHistoryReads = 16

// loadHistories reads the caller's responses that a request refers to, and adds their size to the call's reservation.
func (call *call) loadHistories(references []responses.Reference) (map[responses.Reference]responses.History, error) {
	var (
		mutex     sync.Mutex
		histories = make(map[responses.Reference]responses.History, len(references))
		totalSize int64
		group     errgroup.Group
	)
	maxBytes := call.server.options.Limits.MaxBodyBytes
	addHistory := func(reference responses.Reference, history responses.History) error {
		mutex.Lock()
		defer mutex.Unlock()
		size := int64(history.GetSize())
		if totalSize += size; totalSize > maxBytes {
			return responses.NewHistorySizeError("input", int(maxBytes))
		}
		if err := call.reserveBodyBytes(call.bodyMemory.GetSize() + size); err != nil {
			return err
		}
		histories[reference] = history
		return nil
	}
	group.SetLimit(maxConcurrentHistoryReads)
	for _, reference := range references {
		group.Go(func() error {
			history, err := call.loadHistory(reference)
			if errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired) {
				history, err = responses.History{}, nil
			}
			if err != nil {
				return err
			}
			return addHistory(reference, history)
		})
	}
	return histories, group.Wait()
}

func (call *call) loadHistory(reference responses.Reference) (history responses.History, err error) {
	ctx, caller := call.request.Context(), call.observation.Caller
	view, err := call.backend.Get(ctx, caller, reference.ID)
	if err != nil || !isResponse(view.Spec) {
		return history, err
	}
	err = call.server.results.runRendering(ctx, view, func() {
		history = responses.NewHistory(reference.ID, view, decodeResponsePresentation(view.Spec))
	})
	if err == nil && reference.NeedsBody && view.Spec.KeepsBody && view.IsFinished() {
		history.ChatBody, err = call.backend.GetKeptBody(ctx, caller, reference.ID)
	}
	return history, err
}
