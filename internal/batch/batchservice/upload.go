package batchservice

import (
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"lengthwise/internal/batch"
	"lengthwise/internal/request"
)

// uploadRetention is the time after its last part at which an incomplete file is erased.
const uploadRetention = 3 * time.Minute

// Upload is an input file that is being stored. Nobody can see it before Publish.
type Upload struct {
	client Client
	// stored is nil before the first part.
	stored *request.Object
}

// NewUpload returns an upload without content.
func (client Client) NewUpload() *Upload { return &Upload{client: client} }

// StoreContent stores the content of source. It may be called once, and returns the errors of source unchanged.
func (upload *Upload) StoreContent(ctx context.Context, source io.Reader) error {
	id, err := upload.client.Objects.NewObjectID(ctx, upload.client.Caller)
	if err != nil {
		return err
	}
	upload.stored = &request.Object{Id: id[:], Kind: batch.KindHiddenFile}
	for {
		// Slower voters get their copy of a part after the write has returned, so its buffer cannot be used again.
		part := bytes.NewBuffer(make([]byte, 0, PartBytes+bytes.MinRead))
		if _, err := part.ReadFrom(io.LimitReader(source, PartBytes)); err != nil {
			return err
		}
		write := newUpdate(upload.stored)
		write.Content, write.Retention = part.Bytes(), uploadRetention.Microseconds()
		if err := upload.commit(ctx, write); err != nil || part.Len() < PartBytes {
			return err
		}
	}
}

func (upload *Upload) commit(ctx context.Context, write *request.ObjectWrite) error {
	err := upload.client.commit(ctx, len(write.Content) > 0 || write.ExpectedVersion == 0, write)
	if errors.Is(err, request.ErrObjectChanged) { // The file has expired, or its partition takes no new one.
		return request.WrapUnavailable(err)
	} else if err != nil {
		return err
	}
	stored := upload.stored
	stored.Version, stored.Kind, stored.State = write.Version, write.Kind, write.State
	stored.ByteCount += uint64(len(write.Content))
	return nil
}

// Publish follows a successful StoreContent, and returns the visible file.
func (upload *Upload) Publish(ctx context.Context, name string, retention time.Duration) (*request.Object, error) {
	write := newUpdate(upload.stored)
	write.Kind, write.Retention = batch.KindInputFile, retention.Microseconds()
	write.State = batch.EncodeState(batch.NewFile(name, retention, time.Now()))
	return upload.stored, upload.commit(ctx, write)
}

// Discard frees the space of a file that was not published, which otherwise expires.
func (upload *Upload) Discard(ctx context.Context) {
	if upload.stored.GetVersion() != 0 && upload.stored.Kind == batch.KindHiddenFile {
		writes := []*request.ObjectWrite{newHiding(upload.stored)}
		_ = upload.client.Objects.WriteObjects(ctx, &request.ObjectTransaction{Caller: upload.client.Caller, Writes: writes})
	}
}
