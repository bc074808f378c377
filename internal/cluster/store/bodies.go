package store

import (
	"maps"
	"slices"

	"lengthwise/internal/request"
)

// ReadKeptBody returns the spec of caller's request with its Body and BodyChunks. It returns the
// errors of Subscribe, and request.ErrNotFound if the request does not have Spec.KeepsBody.
func (shard *Shard) ReadKeptBody(caller string, id request.ID) (*request.Spec, error) {
	spec, err := shard.loadKeptBody(caller, id)
	return spec, shard.convertLoss(id, keptBodyPart, err)
}

func (shard *Shard) loadKeptBody(caller string, id request.ID) (*request.Spec, error) {
	state, reader, err := shard.findRequest(id)
	if err != nil {
		return nil, err
	}
	shard.mutex.Lock()
	state.mutex.Lock()
	spec, body, err := state.view.Spec, state.keptBody, shard.checkAccess(state, caller)
	state.mutex.Unlock()
	shard.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case !spec.KeepsBody:
		return nil, request.ErrNotFound
	case len(body) > 0 || len(spec.BodyChunks) > 0 && !spec.IsBodyDelta:
		return spec.WithBody(body), nil
	}
	err = shard.runLoad(reader, id, func() error {
		first, err := reader.readFirstSegment(id)
		if err == nil {
			body, err = reader.readBody(first, false)
		}
		return err
	})
	return spec.WithBody(body), err
}

// listChunks returns the digests of the chunks that spec needs. A request's end removes those of its body
// from the spec, unless it has Spec.KeepsBody.
func listChunks(spec *request.Spec) []byte {
	if len(spec.PresentationChunks) == 0 {
		return spec.BodyChunks
	}
	return slices.Concat(spec.BodyChunks, spec.PresentationChunks)
}

// ListRecentBodies returns the chunk digests of the live requests, and of those finished since the last checkpoint.
func (shard *Shard) ListRecentBodies() [][]byte {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return slices.Collect(maps.Values(shard.bodyChunks))
}

// VisitBodies calls visit with the chunk digests of every request that needs some, and of every object.
// The argument is valid only during the call.
func (shard *Shard) VisitBodies(visit func(chunks []byte)) error {
	reader := shard.getReader()
	// A request leaves memory only after the database has it.
	for _, chunks := range shard.ListRecentBodies() {
		visit(chunks)
	}
	for _, object := range shard.ListObjects() {
		visit(object.Chunks)
	}
	return shard.runLoad(reader, request.ID{}, func() error { return reader.visitKeptBodies(visit) })
}

func (reader requestReader) visitKeptBodies(visit func(chunks []byte)) error {
	lower, upper := reader.space.buildTableKey(keptBodyTable), reader.space.buildTableKey(keptBodyTable+1)
	return scanRange(reader.database, lower, upper, func(_, chunks []byte) error {
		visit(chunks)
		return nil
	})
}
