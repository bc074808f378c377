package store

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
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
