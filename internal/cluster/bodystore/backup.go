package bodystore

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/cluster/packfile"
)

// exportedChunkCount is the number of chunks that an export reads at once.
const exportedChunkCount = 64

// Export passes the named chunks to write, in payloads for Archive.Import, and keeps them from being erased meanwhile.
// It fetches those that this replica lacks, and omits those that every voter has lost.
func (store *Store) Export(ctx context.Context, digests []byte, write func(payload []byte) error) error {
	digests = removeFound(digests, nil)
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	renewals.Go(func() {
		timing.RunNowAndPeriodically(ctx, store.getCollectionInterval(), func() { store.chunks.markUsed(digests) })
	})
	var payload []byte
	collect := func(found []record) (err error) {
		payload = append(payload, joinRecords(found)...)
		if len(payload) >= maxPayloadBytes {
			payload, err = payload[:0], write(payload)
		}
		return err
	}
	for group := range slices.Chunk(digests, exportedChunkCount*digestSize) {
		found, _ := store.chunks.readRecords(group, math.MaxInt) // A peer supplies those that are unreadable.
		if err := collect(found); err != nil {
			return err
		}
		if _, err := store.fetchChunks(ctx, removeFound(group, found), collect); err != nil && !errors.Is(err, ErrLost) {
			return err
		}
	}
	return write(payload)
}

// Archive is the directory of a body store that no replica has open.
type Archive struct{ chunks *chunkStore }

// OpenArchive reads and verifies the existing files. The Archive is usable until ctx ends.
func OpenArchive(ctx context.Context, directory packfile.Directory, logger *slog.Logger) (Archive, error) {
	chunks, err := openChunkStore(ctx, directory, logger)
	if err != nil {
		return Archive{}, err
	}
	for _, file := range chunks.existingFiles {
		if err := errors.Join(ctx.Err(), chunks.indexFile(file)); err != nil {
			return Archive{}, err
		}
	}
	return Archive{chunks}, nil
}

// Import durably stores a payload of Export. It must not be called concurrently.
func (archive Archive) Import(payload []byte) error {
	_, err := archive.chunks.writePayload(payload)
	return err
}

// HasChunks reports whether each of the named chunks is intact.
func (archive Archive) HasChunks(digests []byte) bool { return archive.chunks.hasAllRecords(digests) }

// GetDiskBytes returns the size of the files.
func (archive Archive) GetDiskBytes() uint64 { return archive.chunks.getDiskBytes() }
