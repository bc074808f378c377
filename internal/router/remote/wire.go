// Package remote offers a partition's requests to processes outside it: the replicas of other partitions, and front
// ends. A Server runs in each replica. A Client has one link to each replica, and a Backend for each partition.
//
// A command goes to its shard's leader and is repeated by the client, exactly as between peers. A read is a feed: the
// replica sends a request's state and then its changes, by byte offset, and the client rebuilds the same views. All
// feeds of a link share its writes and its window. A replica's state for a client ends with the link, after which the
// client opens its feeds on another replica, behind a read barrier. See journal/remote-backend.md.
package remote

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"

	"lengthwise/internal/request"
)

// A message of transport.KindRemoteUpdates is a sequence of records. Each has a recordType, then the number of its feed
// and the size of its payload as unsigned varints, and then that payload.
type recordType byte

const (
	// recordStatus holds the replica's Status, and has no feed.
	recordStatus recordType = iota
	// recordSpec, recordSummary and recordOutput extend the encoded Spec, the encoded Summary without its spec, and the
	// output of the feed's next view.
	recordSpec
	recordSummary
	recordOutput
	// recordRestart removes all output.
	recordRestart
	// recordView completes a view. It holds View.TokenCount as an unsigned varint, and the rest of the new output.
	recordView
	// recordFailure holds the Failure that ends the feed.
	recordFailure
)

type record struct {
	recordType recordType
	feed       uint64
	payload    []byte
}

func appendRecordHeader(buffer []byte, kind recordType, feed uint64, payloadSize int) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(append(buffer, byte(kind)), feed), uint64(payloadSize))
}

func (encoded record) appendTo(buffer []byte) []byte {
	return append(appendRecordHeader(buffer, encoded.recordType, encoded.feed, len(encoded.payload)), encoded.payload...)
}

var errMalformed = errors.New("malformed message on a link")

// consumeRecord returns the first record of a nonempty buffer, and the rest.
func consumeRecord(buffer []byte) (first record, rest []byte, err error) {
	feed, feedSize := binary.Uvarint(buffer[1:])
	if feedSize <= 0 {
		return record{}, nil, errMalformed
	}
	payloadSize, lengthSize := binary.Uvarint(buffer[1+feedSize:])
	if lengthSize <= 0 || payloadSize > uint64(len(buffer)-1-feedSize-lengthSize) {
		return record{}, nil, errMalformed
	}
	rest = buffer[1+feedSize+lengthSize:]
	return record{recordType(buffer[0]), feed, rest[:payloadSize]}, rest[payloadSize:], nil
}

// computeOutputEpoch returns a number that is equal for two views if the output of one is a prefix of the other's.
func computeOutputEpoch(summary *request.Summary) (epoch uint64) {
	for _, discarded := range summary.GetDiscardedOutputs() {
		if discarded.ByteOffset == 0 { // Discarding output that follows visible output leaves that in place.
			epoch += discarded.ByteCount
		}
	}
	return epoch
}

// errorKinds is indexed by Failure.Kind. An error precedes the one that it wraps, and the first stands for all others.
var errorKinds = []error{
	request.ErrUnavailable, request.ErrNotFound, request.ErrDeleted, request.ErrExpired, request.ErrLost,
	request.ErrResultLost, request.ErrKeyConflict, request.ErrObjectChanged, request.ErrStorageFull,
}

// encodeFailure returns nil for nil.
func encodeFailure(err error) *Failure {
	if err == nil {
		return nil
	}
	index := slices.IndexFunc(errorKinds[1:], func(kind error) bool { return errors.Is(err, kind) })
	return &Failure{Kind: uint32(index + 1), Message: strings.ToValidUTF8(err.Error(), "?")}
}

// remoteError has the text of a replica's error, and wraps its kind.
type remoteError struct {
	kind    error
	message string
}

func (err *remoteError) Error() string { return err.message }

func (err *remoteError) Unwrap() error { return err.kind }

// decode returns nil for nil.
func (failure *Failure) decode() error {
	if failure == nil {
		return nil
	}
	if int(failure.Kind) >= len(errorKinds) {
		return &remoteError{request.ErrUnavailable, failure.Message}
	}
	return &remoteError{errorKinds[failure.Kind], failure.Message}
}

func newTarget(caller string, id request.ID) *Target { return &Target{Caller: caller, Id: id[:]} }

func isID(encoded []byte) bool { return len(encoded) == len(request.ID{}) }
