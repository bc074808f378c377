package bodystore

import (
	"context"

	"lengthwise/internal/request"
)

// CommitObjects is Commit for a transaction, whose contents it replaces by their chunks. Any replica may call it.
func (store *Store) CommitObjects(
	ctx context.Context, transaction *request.ObjectTransaction, propose func(*request.ObjectTransaction) error,
) error {
	logged := &request.ObjectTransaction{Caller: transaction.Caller}
	var allChunks []preparedChunk
	for _, write := range transaction.Writes {
		chunks := store.prepareChunks(transaction.Caller, write.Content)
		loggedWrite := &request.ObjectWrite{
			Id: write.Id, ExpectedVersion: write.ExpectedVersion, Version: write.Version, Kind: write.Kind,
			State: write.State, Retention: write.Retention, KeyDigest: write.KeyDigest, Chunks: listDigests(chunks),
		}
		for _, chunk := range chunks {
			loggedWrite.ChunkSizes = append(loggedWrite.ChunkSizes, uint32(len(chunk.content)))
		}
		logged.Writes, allChunks = append(logged.Writes, loggedWrite), append(allChunks, chunks...)
	}
	return store.commitChunks(ctx, allChunks, func() error { return propose(logged) })
}

// LoadContent returns up to byteCount bytes of an object's content from offset on, with the errors of Load.
func (store *Store) LoadContent(ctx context.Context, object *request.Object, offset, byteCount uint64) ([]byte, error) {
	if offset >= object.ByteCount || byteCount == 0 {
		return nil, nil
	}
	end := min(offset+byteCount, object.ByteCount)
	digests, chunkOffset := object.FindChunks(offset, end)
	content, err := store.Load(ctx, &request.Spec{Caller: object.Caller, BodyChunks: digests})
	if err != nil {
		return nil, err
	}
	return content[offset-chunkOffset : end-chunkOffset], nil
}
