package api

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"lengthwise/internal/api/responses"
	"lengthwise/internal/base/panics"
	"lengthwise/internal/request"
)

// maxConcurrentHistoryReads lets the references of one request share read barriers, and bounds their memory.
const maxConcurrentHistoryReads = 16

// maxConcurrentAncestorChecks lets the earlier turns of a long conversation share read barriers.
const maxConcurrentAncestorChecks = 128

var errHistoryUnreadable = errors.New("read a previous response")

// historyLoader reads the responses that one call refers to. Its methods are safe for concurrent use.
type historyLoader struct {
	call *call

	mutex     sync.Mutex
	histories map[responses.Reference]responses.History
	totalSize int64
}

// loadHistories reads the caller's responses that a request refers to, and adds their size to the call's reservation.
func (call *call) loadHistories(references []responses.Reference) (map[responses.Reference]responses.History, error) {
	loader := historyLoader{call: call, histories: make(map[responses.Reference]responses.History, len(references))}
	group, ctx := errgroup.WithContext(call.request.Context())
	group.SetLimit(maxConcurrentHistoryReads)
	for _, reference := range references {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			var err error
			if panicError := panics.Catch(func() { err = loader.loadHistory(ctx, reference) }); panicError != nil {
				return panicError
			}
			if errors.Is(err, request.ErrNotFound) || errors.Is(err, request.ErrExpired) {
				return loader.setHistory(reference, responses.History{}, 0)
			}
			return err
		})
	}
	err := group.Wait()
	panics.Rethrow(err)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errHistoryUnreadable, err)
	}
	return loader.histories, nil
}

func (loader *historyLoader) loadHistory(ctx context.Context, reference responses.Reference) error {
	backend, caller := loader.call.backend, loader.call.observation.Caller
	readView := func() (request.View, error) { return backend.Get(ctx, caller, reference.ID) }
	view, err := readView()
	if err != nil {
		return err
	}
	if !isResponse(view.Spec) {
		return request.ErrNotFound
	}
	var history responses.History
	var needsBody bool
	// A load holds the stored chunks beside the body.
	loadingSize := 2 * estimateBodySize(view.Spec)
	err = loader.call.server.results.visitView(ctx, view, readView, func(view request.View) {
		history = responses.NewHistory(reference.ID, view, decodeResponsePresentation(view.Spec))
		needsBody = reference.NeedsBody && view.Spec.KeepsBody && view.IsFinished()
	})
	if err != nil {
		return err
	}
	if !needsBody {
		return loader.setHistory(reference, history, 0)
	}
	var deleted request.ID
	if history.Ancestors, deleted, err = loader.checkAncestors(ctx, history.Ancestors); err != nil {
		return err
	}
	if deleted != (request.ID{}) {
		return loader.setHistory(reference, responses.NewErasedHistory(deleted), 0)
	}
	if err := loader.setHistory(reference, history, loadingSize); err != nil {
		return err
	}
	if history.ChatBody, err = backend.GetKeptBody(ctx, caller, reference.ID); err != nil {
		return err
	}
	return loader.setHistory(reference, history, -loadingSize)
}

// checkAncestors returns the ancestors that are still stored, and one that was deleted, or the zero ID. An expired
// response cannot be deleted any more, so no later turn needs to check it.
func (loader *historyLoader) checkAncestors(
	ctx context.Context, ancestors []request.ID,
) (stored []request.ID, deleted request.ID, err error) {
	backend, caller := loader.call.backend, loader.call.observation.Caller
	var group errgroup.Group
	group.SetLimit(maxConcurrentAncestorChecks)
	results := make([]error, len(ancestors))
	for index, id := range ancestors {
		group.Go(func() error {
			return panics.Catch(func() { results[index] = backend.CheckStored(ctx, caller, id) })
		})
	}
	if err := group.Wait(); err != nil {
		return nil, deleted, err
	}
	for index, err := range results {
		switch {
		case err == nil:
			stored = append(stored, ancestors[index])
		case errors.Is(err, request.ErrDeleted):
			deleted = ancestors[index]
		case !errors.Is(err, request.ErrExpired) && !errors.Is(err, request.ErrNotFound):
			return nil, deleted, err
		}
	}
	return stored, deleted, nil
}

// estimateBodySize uses the prompt's tokens for a body that is in the log or in format 2.
func estimateBodySize(spec *request.Spec) int64 {
	const bytesPerToken = 4
	return max(int64(spec.ChunkedByteCount), bytesPerToken*int64(spec.PromptTokenCount))
}

// setHistory changes the call's reservation by the history's growth plus extraSize.
func (loader *historyLoader) setHistory(reference responses.Reference, history responses.History, extraSize int64) error {
	loader.mutex.Lock()
	defer loader.mutex.Unlock()
	call, growth := loader.call, int64(history.GetSize()-loader.histories[reference].GetSize())
	maxBytes := call.server.options.Limits.MaxBodyBytes
	if loader.totalSize += growth; loader.totalSize > maxBytes {
		return responses.NewHistorySizeError("input", int(maxBytes))
	}
	if err := call.reserveBodyBytes(call.bodyMemory.GetSize() + growth + extraSize); err != nil {
		return err
	}
	loader.histories[reference] = history
	return nil
}
