// Package batchservice stores files and batches as objects, and runs the batches.
//
// A Client serves the calls of the Batch API in any process. A Service runs in each replica, and drives the batches of
// the shards that the replica leads. Every change is a conditional transaction, so no result depends on there being
// only one driver.
package batchservice

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/batch"
	"lengthwise/internal/request"
)

const (
	// PartBytes is the size in which content is written and read.
	PartBytes = 1 << 20
	// writeTimeout bounds the repetitions of a client's write. It outlasts a failover.
	writeTimeout  = 10 * time.Second
	retryInterval = 100 * time.Millisecond
)

// ErrNotFound reports that the caller has no visible object of the expected kind.
var ErrNotFound = errors.New("no such file or batch")

// The kinds that clients can see.
var (
	FileKinds  = []uint32{batch.KindInputFile, batch.KindOutputFile}
	BatchKinds = []uint32{batch.KindOpenBatch, batch.KindEndedBatch}
)

// Objects reaches the objects of every partition. Its methods are those of router.Router.
type Objects interface {
	NewObjectID(ctx context.Context, caller string) (request.ID, error)
	WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error
	QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error)
}

// Client accesses the objects of one caller.
type Client struct {
	Objects Objects
	Caller  string
}

func drawVersion() uint64 { return rand.Uint64() | 1 }

// newUpdate returns a write that keeps everything but the version of stored.
func newUpdate(stored *request.Object) *request.ObjectWrite {
	return &request.ObjectWrite{
		Id: stored.Id, ExpectedVersion: stored.Version, Version: drawVersion(), Kind: stored.Kind, State: stored.State,
	}
}

// newHiding returns the write that makes a file invisible and due for removal.
func newHiding(file *request.Object) *request.ObjectWrite {
	write := newUpdate(file)
	write.Kind, write.State, write.Retention = batch.KindHiddenFile, nil, -1
	return write
}

// commit repeats a transaction while its outcome is unknown.
func (client Client) commit(ctx context.Context, isUpload bool, writes ...*request.ObjectWrite) error {
	transaction := &request.ObjectTransaction{Caller: client.Caller, Writes: writes, IsUpload: isUpload}
	for startTime := time.Now(); ; {
		err := client.Objects.WriteObjects(ctx, transaction)
		if !errors.Is(err, request.ErrUnavailable) || time.Since(startTime) > writeTimeout || !timing.Sleep(ctx, retryInterval) {
			return err
		}
	}
}

// Get is a linearizable read of an object that has one of the given kinds.
func (client Client) Get(ctx context.Context, id request.ID, kinds ...uint32) (*request.Object, error) {
	page, err := client.Objects.QueryObjects(ctx, &request.ObjectQuery{Caller: client.Caller, Id: id[:]})
	if err != nil {
		return nil, err
	}
	if len(page.GetObjects()) == 0 || !slices.Contains(kinds, page.Objects[0].Kind) {
		return nil, ErrNotFound
	}
	return page.Objects[0], nil
}

// readContent returns byteCount bytes of a file that has them. Only a replica of the file's shard may set isApplied.
func (client Client) readContent(ctx context.Context, id request.ID, offset, byteCount int, isApplied bool) ([]byte, error) {
	page, err := client.Objects.QueryObjects(ctx, &request.ObjectQuery{
		Caller: client.Caller, Id: id[:], ContentOffset: uint64(offset), ContentByteCount: uint32(byteCount),
		AllowsStale: isApplied,
	})
	if err == nil && len(page.GetContent()) != byteCount {
		err = ErrNotFound
	}
	return page.GetContent(), err
}

// ReadPart returns up to PartBytes of a file that Get has returned, from offset on.
func (client Client) ReadPart(ctx context.Context, file *request.Object, offset int) ([]byte, error) {
	return client.readContent(ctx, request.ID(file.Id), offset, min(PartBytes, int(file.ByteCount)-offset), false)
}

// contentReader reads a file that Get has returned, and holds one part at a time.
type contentReader struct {
	ctx    context.Context
	client Client
	file   *request.Object
	offset int
	unread []byte
}

func (reader *contentReader) Read(buffer []byte) (int, error) {
	if len(reader.unread) == 0 {
		if reader.offset == int(reader.file.ByteCount) {
			return 0, io.EOF
		}
		part, err := reader.client.ReadPart(reader.ctx, reader.file, reader.offset)
		if err != nil {
			return 0, err
		}
		reader.unread, reader.offset = part, reader.offset+len(part)
	}
	byteCount := copy(buffer, reader.unread)
	reader.unread = reader.unread[byteCount:]
	return byteCount, nil
}

// DeleteFile hides a file at once. Its content is erased once no open batch needs it.
func (client Client) DeleteFile(ctx context.Context, id request.ID) error {
	for isRepeated := false; ; isRepeated = true {
		file, err := client.Get(ctx, id, FileKinds...)
		if isRepeated && errors.Is(err, ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		if err := client.commit(ctx, false, newHiding(file)); !errors.Is(err, request.ErrObjectChanged) {
			return err
		}
	}
}

// CreateBatch returns a batch that a majority has stored. For a known idempotencyKey it returns the existing batch, or
// request.ErrKeyConflict.
func (client Client) CreateBatch(ctx context.Context, parameters batch.Parameters, idempotencyKey string) (*request.Object, error) {
	id, state := batch.NewSiblingID(parameters.InputID, time.Now()), batch.New(parameters, time.Now())
	creation := &request.ObjectWrite{
		Id: id[:], Version: drawVersion(), Kind: batch.KindOpenBatch, State: batch.EncodeState(state),
		Retention: parameters.Window.Microseconds(),
	}
	if idempotencyKey != "" {
		digest := request.DigestKey(client.Caller, idempotencyKey)
		creation.KeyDigest = digest[:]
	}
	for {
		// The input's new version orders the call with its copies and with the removal of the file.
		input, inputError := client.Get(ctx, parameters.InputID, batch.KindInputFile)
		if existing, err := client.findKeyedBatch(ctx, parameters, creation.KeyDigest); existing != nil || err != nil {
			return existing, err
		}
		if inputError != nil {
			return nil, inputError
		}
		switch err := client.commit(ctx, true, creation, newUpdate(input)); {
		case err == nil:
			return creation.ApplyTo(client.Caller, nil, 0), nil
		case !errors.Is(err, request.ErrObjectChanged) && !errors.Is(err, request.ErrStorageFull):
			return nil, err
		default: // The batch may exist, and have advanced.
			created, readError := client.Get(ctx, id, BatchKinds...)
			if !errors.Is(readError, ErrNotFound) {
				return created, readError
			} else if errors.Is(err, request.ErrStorageFull) {
				return nil, err
			}
		}
	}
}

// findKeyedBatch searches the batches of the input's partition for the key of a new batch.
func (client Client) findKeyedBatch(ctx context.Context, parameters batch.Parameters, keyDigest []byte) (*request.Object, error) {
	if len(keyDigest) == 0 {
		return nil, nil
	}
	page, err := client.Objects.QueryObjects(ctx, &request.ObjectQuery{
		Caller: client.Caller, Id: parameters.InputID[:], KeyDigest: keyDigest,
	})
	if len(page.GetObjects()) == 0 {
		return nil, err
	}
	existing, err := batch.DecodeState[batch.Batch](page.Objects[0])
	if err == nil && !bytes.Equal(jsonwrite.Encode(existing.Parameters), jsonwrite.Encode(parameters)) {
		return nil, request.ErrKeyConflict
	}
	return page.Objects[0], err
}

// CancelBatch returns the batch after the change, which leaves one that has ended as it is.
func (client Client) CancelBatch(ctx context.Context, id request.ID) (*request.Object, error) {
	for {
		stored, err := client.Get(ctx, id, BatchKinds...)
		if err != nil {
			return nil, err
		}
		state, err := batch.DecodeState[batch.Batch](stored)
		if err != nil || !state.Cancel(time.Now()) {
			return stored, err
		}
		write := newUpdate(stored)
		write.State = batch.EncodeState(state)
		if err := client.commit(ctx, false, write); !errors.Is(err, request.ErrObjectChanged) {
			return write.ApplyTo(client.Caller, nil, 0), err
		}
	}
}
