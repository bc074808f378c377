package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/request"
)

// message is a protobuf value of the database.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// readValue passes the value of key to decode. It returns false if key does not exist.
func readValue(reader pebble.Reader, key []byte, decode func(value []byte) error) (bool, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err == nil {
		err = errors.Join(decode(value), closer.Close())
	}
	if err != nil {
		return false, fmt.Errorf("read key %x: %w", key, err)
	}
	return true, nil
}

// scanRange calls visit for each key in [lower, upper) until it returns an error.
// The arguments of visit are valid only during the call.
func scanRange(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// readRequest assembles a stored request from its segments. It returns nil if there are none.
func readRequest(reader pebble.Reader, space keyspace, id request.ID) (*requestState, error) {
	var (
		state requestState
		spec  *request.Spec
	)
	lower, upper := space.buildRequestBounds(id)
	err := scanRange(reader, lower, upper, func(key, value []byte) error {
		if isBodyKey(key) {
			spec.Body = bytes.Clone(value)
			return nil
		}
		var segment Segment
		if err := segment.UnmarshalVT(value); err != nil {
			return err
		}
		if spec == nil {
			spec = segment.Summary.Spec
		}
		segment.Summary.Spec = spec
		state.view.Summary = segment.Summary
		state.view.Output = append(state.view.Output, segment.Output...)
		state.view.TokenCount = int(segment.TokenCount)
		state.expiryClock, state.isDeleted = segment.ExpiryClock, segment.Deleted
		state.segmentCount++
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read request %s: %w", id, err)
	}
	if spec == nil {
		return nil, nil
	}
	state.storedByteCount = len(state.view.Output)
	return &state, nil
}

// writeBatch is an atomic write that reports its first error at commit.
type writeBatch struct {
	batch *pebble.Batch
	err   error
}

func newWriteBatch(database *pebble.DB) *writeBatch {
	return &writeBatch{batch: database.NewBatch(pebble.WithMaxRetainedSizeBytes(defaultMemoryBytes))}
}

func (writer *writeBatch) recordError(err error) {
	if writer.err == nil {
		writer.err = err
	}
}

func (writer *writeBatch) setBytes(key, value []byte) {
	writer.recordError(writer.batch.Set(key, value, nil))
}

func (writer *writeBatch) setMessage(key []byte, value message) {
	operation := writer.batch.SetDeferred(len(key), value.SizeVT())
	copy(operation.Key, key)
	_, err := value.MarshalToSizedBufferVT(operation.Value)
	writer.recordError(errors.Join(err, operation.Finish()))
}

func (writer *writeBatch) deleteKey(key []byte) {
	writer.recordError(writer.batch.Delete(key, nil))
}

func (writer *writeBatch) deleteRange(lower, upper []byte) {
	writer.recordError(writer.batch.DeleteRange(lower, upper, nil))
}

// commit makes the batch visible, unless an error was recorded. It is durable after the next flush.
// The writer and its memory can then be used again.
func (writer *writeBatch) commit() error {
	if writer.err == nil {
		writer.err = writer.batch.Commit(pebble.NoSync)
	}
	writer.batch.Reset()
	return writer.err
}
