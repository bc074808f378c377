package checker

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"
	"unique"

	"github.com/cespare/xxhash/v2"

	"lengthwise/internal/request"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simserver"
)

// attempt is the compact form of one attempt's log records.
type attempt struct {
	id, requestIDHash uint64
	server            unique.Handle[serverInstance]
	// arrivalTime is in Unix nanoseconds inside an AttemptIndex, and relative to the start of the run outside it.
	arrivalTime int64
	// queueDuration runs from the arrival to the start; the other durations run from the start.
	queueDuration, prefillDuration, runDuration, slotDuration int64
	shard, number, prefixTokenCount, outputTokenCount         int32
	inputTokenCount, cachedTokenCount, step                   int32
	// prefillCost is the server's simulated time for the uncached input.
	prefillCost, lateness time.Duration
	// ended is false if the server was killed before it logged the end.
	started, ended, disconnected, foundServerFull, hasInvalidPrefix bool
	// lostWithLeader is set only outside an AttemptIndex.
	isShortReply, lostWithLeader bool
	// isLate marks an attempt that arrived after one with a higher number. It is set only outside an AttemptIndex.
	isLate bool
}

func (attempt *attempt) getStartTime() int64 { return attempt.arrivalTime + attempt.queueDuration }
func (attempt *attempt) getEndTime() int64   { return attempt.getStartTime() + attempt.runDuration }

// AttemptIndex holds the servers' attempts by request. The zero value is empty.
type AttemptIndex struct {
	byNonce map[uint64][]attempt
	// shortCloses caches the result of listShortCloses.
	shortCloses map[int32][]shortClose
}

// ReadFile adds the records of an attempt log.
func (index *AttemptIndex) ReadFile(path string) error {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		err = simserver.ReadAttemptLog(file, index.AddRecord)
	}
	if err != nil {
		return fmt.Errorf("read server log %s: %w", path, err)
	}
	return nil
}

// AddRecord adds a record. Records may come in any order; an end record replaces its start record.
func (index *AttemptIndex) AddRecord(record simserver.AttemptRecord) {
	if index.byNonce == nil {
		index.byNonce = map[uint64][]attempt{}
	}
	index.shortCloses = nil
	attempts, added := index.byNonce[record.Nonce], convertRecord(&record)
	if position := slices.IndexFunc(attempts, func(other attempt) bool { return other.id == added.id }); position < 0 {
		index.byNonce[record.Nonce] = append(attempts, added)
	} else if added.ended {
		attempts[position] = added
	}
}

func convertRecord(record *simserver.AttemptRecord) attempt {
	result := attempt{
		id: record.AttemptID, requestIDHash: xxhash.Sum64String(record.RequestID),
		server:      unique.Make(serverInstance{record.Server, record.InstanceID}),
		arrivalTime: record.ArrivalTime, number: int32(record.AttemptNumber), step: int32(record.Step),
		prefixTokenCount: int32(record.PrefixTokenCount), outputTokenCount: int32(record.OutputTokenCount),
		started: record.StartTime != 0, ended: record.Phase == simserver.PhaseEnd, foundServerFull: record.Full,
		disconnected:     record.Outcome == simserver.OutcomeDisconnected,
		hasInvalidPrefix: record.Outcome == simserver.OutcomeInvalidPrefix || record.LostReasoning,
		isShortReply:     report.ClassifyLength(record.ReplyTokenCount) == report.ClassShort,
	}
	if id, ok := request.ParseID(record.RequestID); ok {
		result.shard = int32(id.ClusterShard())
	}
	if !result.started {
		return result
	}
	result.inputTokenCount = int32(record.PromptTokenCount + record.PrefixTokenCount)
	result.cachedTokenCount = int32(record.CachedTokenCount)
	result.prefillCost, result.lateness = record.PrefillDuration, record.FirstTokenLateness
	result.queueDuration = record.StartTime - record.ArrivalTime
	result.runDuration = max(0, record.EndTime-record.StartTime)
	result.slotDuration = max(result.runDuration, record.ReleaseTime-record.StartTime)
	result.prefillDuration = result.runDuration
	if record.FirstTokenTime != 0 {
		// The time to the first token includes the decoding of that token.
		tokenDuration := (record.EndTime - record.FirstTokenTime) / int64(max(1, record.OutputTokenCount))
		result.prefillDuration = max(0, record.FirstTokenTime-record.StartTime-tokenDuration)
	}
	return result
}

// findAttempts returns a request's attempts in arrival order, with times relative to startUnixNanos.
func (index *AttemptIndex) findAttempts(nonce uint64, startUnixNanos int64) []attempt {
	attempts := slices.Clone(index.byNonce[nonce])
	for position := range attempts {
		current := &attempts[position]
		current.lostWithLeader = current.disconnected && index.wasLostWithLeader(current)
		current.arrivalTime -= startUnixNanos
	}
	slices.SortFunc(attempts, func(left, right attempt) int {
		return cmp.Or(cmp.Compare(left.arrivalTime, right.arrivalTime), cmp.Compare(left.number, right.number))
	})
	var highestNumber int32
	for position := range attempts {
		current := &attempts[position]
		current.isLate, highestNumber = current.number < highestNumber, max(highestNumber, current.number)
	}
	return attempts
}
