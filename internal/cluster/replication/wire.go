package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/transport"
)

// formatVersion is the first byte of every log record but the replica's, which has the cluster version.
const formatVersion = transport.MinVersion

// Message types beyond Raft's.
const (
	// messageCommitNotice carries a leader's commit index and has no response. The recipient has a reader up to Index.
	messageCommitNotice raftpb.MessageType = 100
	// messageCandidacyLost says that the sender cannot win the election, because its log is behind.
	messageCandidacyLost raftpb.MessageType = 103
)

var errTruncated = errors.New("encoded value is truncated")

// Bits of envelope.flags.
const (
	flagEligible        = 1 << iota // the sender accepts leadership
	flagCurrent                     // all of the sender's shards are current
	flagUrgent                      // the sender waits until the recipient has synced its log and acknowledged
	flagPausing                     // the sender's process has just paused
	flagSlow                        // placement.Report.IsSlow, or without flagEligible, IsFallback
	flagReadyForRemoval             // the sender's removal would end no reply
	flagHolding                     // the sender has shed a shard because it was slow, and takes none
	flagShortOfCPU                  // Options.IsShortOfCPU
)

// The higher bits of envelope.flags hold numbers.
const (
	supportedVersionShift = 8  // transport.LatestVersion
	latencyShift          = 16 // placement.Report.Latency
	echoDelayShift        = 28 // the time from the arrival of the echoed envelope until sendTime
	leaderCountShift      = 40 // placement.Report.LeaderCount
	layoutDigestShift     = 48 // placement.Report.LayoutDigest

	envelopeDurationUnit = 100 * time.Microsecond
	envelopeDurationMask = 1<<12 - 1
	maxEnvelopeDuration  = envelopeDurationMask * envelopeDurationUnit
)

// encodeDuration rounds up, and saturates at maxEnvelopeDuration.
func encodeDuration(duration time.Duration, shift int) uint64 {
	return uint64((min(duration, maxEnvelopeDuration)+envelopeDurationUnit-1)/envelopeDurationUnit) << shift
}

func (e envelope) getDuration(shift int) time.Duration {
	return time.Duration(e.flags>>shift&envelopeDurationMask) * envelopeDurationUnit
}

// envelope starts every message between replicas. An incarnation is a random
// number that identifies one run of a replica.
type envelope struct {
	clusterVersion uint64
	flags          uint64
	clusterID      uint64
	incarnation    uint64
	sendTime       uint64
	// echoIncarnation and echoTime repeat the last envelope received from the
	// recipient. They prove that the sender was running at echoTime on the
	// recipient's clock.
	echoIncarnation uint64
	echoTime        uint64
}

const (
	maxEnvelopeSize      = 1 + 6*binary.MaxVarintLen64
	maxMessageHeaderSize = 10 * binary.MaxVarintLen64
	maxEntryHeaderSize   = 4 * binary.MaxVarintLen64
)

func appendIntegers(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendEnvelope(buffer []byte, e envelope) []byte {
	return appendIntegers(buffer, e.clusterVersion, e.flags, e.clusterID, e.incarnation, e.sendTime, e.echoIncarnation, e.echoTime)
}

func appendEntryHeader(buffer []byte, entry *raftpb.Entry) []byte {
	return appendIntegers(buffer, entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.Data)))
}

// appendMessage omits From and To, which the connection implies.
func appendMessage(buffer []byte, shard int, message *raftpb.Message) []byte {
	var reject uint64
	if message.GetReject() {
		reject = 1
	}
	buffer = appendIntegers(buffer, uint64(shard), uint64(message.GetType()), message.GetTerm(), message.GetLogTerm(),
		message.GetIndex(), message.GetCommit(), reject, message.GetRejectHint(), uint64(len(message.Context)))
	buffer = appendIntegers(append(buffer, message.Context...), uint64(len(message.Entries)))
	for _, entry := range message.Entries {
		buffer = append(appendEntryHeader(buffer, entry), entry.Data...)
	}
	return buffer
}

func getMaxEncodedSize(message *raftpb.Message) int {
	size := maxMessageHeaderSize + len(message.Context)
	for _, entry := range message.Entries {
		size += maxEntryHeaderSize + len(entry.Data)
	}
	return size
}

// decoder reads values without copying. After the first error it returns zeros.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.remaining, d.err = nil, err
	}
}

func (d *decoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.setError(errTruncated)
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readBytes() []byte {
	size := d.readInteger()
	if size > uint64(len(d.remaining)) {
		d.setError(errTruncated)
	}
	if size == 0 || d.err != nil {
		return nil
	}
	value := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readVersion(supportedVersion uint64) uint64 {
	version := d.readInteger()
	if version < 1 || version > supportedVersion {
		d.setError(fmt.Errorf("%w: format_version=%d, expected 1 to %d", ErrIncompatible, version, supportedVersion))
	}
	return version
}

func (d *decoder) readEnvelope(supportedVersion uint64) envelope {
	return envelope{
		d.readVersion(supportedVersion), d.readInteger(), d.readInteger(), d.readInteger(), d.readInteger(),
		d.readInteger(), d.readInteger(),
	}
}

// readEntry allocates the entry and the targets of its pointer fields together.
func (d *decoder) readEntry() *raftpb.Entry {
	fields := &struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}{index: d.readInteger(), term: d.readInteger(), entryType: raftpb.EntryType(d.readInteger())}
	fields.entry = raftpb.Entry{Index: &fields.index, Term: &fields.term, Type: &fields.entryType, Data: d.readBytes()}
	return &fields.entry
}

// readMessage allocates the message and the targets of its pointer fields together.
func (d *decoder) readMessage(from, to *uint64) (shard uint64, message *raftpb.Message) {
	shard = d.readInteger()
	fields := &struct {
		message                                  raftpb.Message
		term, logTerm, index, commit, rejectHint uint64
		messageType                              raftpb.MessageType
		reject                                   bool
	}{
		messageType: raftpb.MessageType(d.readInteger()), term: d.readInteger(), logTerm: d.readInteger(),
		index: d.readInteger(), commit: d.readInteger(), reject: d.readInteger() != 0, rejectHint: d.readInteger(),
	}
	fields.message = raftpb.Message{
		Type: &fields.messageType, From: from, To: to, Term: &fields.term, LogTerm: &fields.logTerm, Index: &fields.index,
		Commit: &fields.commit, Reject: &fields.reject, RejectHint: &fields.rejectHint, Context: d.readBytes(),
	}
	for count := d.readInteger(); count > 0 && d.err == nil; count-- {
		fields.message.Entries = append(fields.message.Entries, d.readEntry())
	}
	return shard, &fields.message
}
