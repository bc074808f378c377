package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/tools/simserver"
)

// lockedBuffer is a bytes.Buffer that a test may read while the servers write to it.
type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (locked *lockedBuffer) Write(data []byte) (int, error) {
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	return locked.buffer.Write(data)
}

func (locked *lockedBuffer) Read(data []byte) (int, error) {
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	return locked.buffer.Read(data)
}

// Bytes returns a copy of the unread bytes.
func (locked *lockedBuffer) Bytes() []byte {
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	return bytes.Clone(locked.buffer.Bytes())
}

// readAttempts returns the records that the servers have written so far.
func (c *cluster) readAttempts() (records []simserver.AttemptRecord) {
	c.requireNoError(
		simserver.ReadAttemptLog(bytes.NewReader(c.attemptBuffer.Bytes()), func(record simserver.AttemptRecord) {
			records = append(records, record)
		}),
	)
	return records
}

// checkNoOverflowBeforeFaults requires that no request reached a full server before the first fault.
func (c *cluster) checkNoOverflowBeforeFaults(records []simserver.AttemptRecord) error {
	firstFaultTime := c.firstFaultTime.Load()
	for _, record := range records {
		if arrivalTime := time.Unix(
			0,
			record.ArrivalTime,
		); record.Full &&
			(firstFaultTime == nil || arrivalTime.Before(*firstFaultTime)) {
			return fmt.Errorf("a request reached a full server at %s, before any fault: %+v", formatTime(arrivalTime), record)
		}
	}
	return nil
}

// checkOnePartitionPerServer requires that no server has attempts of two partitions at once, whatever the faults.
func checkOnePartitionPerServer(records []simserver.AttemptRecord) error {
	open := map[uint64][]simserver.AttemptRecord{}
	for _, record := range records {
		id, isValid := request.ParseID(record.RequestID)
		others := slices.DeleteFunc(open[record.InstanceID],
			func(other simserver.AttemptRecord) bool { return other.AttemptID == record.AttemptID })
		if open[record.InstanceID] = others; !isValid || record.Phase != simserver.PhaseStart {
			continue
		}
		for _, other := range others {
			if otherID, _ := request.ParseID(other.RequestID); otherID.Partition() != id.Partition() {
				return fmt.Errorf("%s got %s at %s, while it had %s of another partition", record.Server, id,
					formatTime(time.Unix(0, record.ArrivalTime)), otherID)
			}
		}
		open[record.InstanceID] = append(others, record)
	}
	return nil
}

// checkOneIDPerKey covers the keys that the load generator did not send. Each has a reply, and so a nonce, of its own.
func (c *cluster) checkOneIDPerKey(records []simserver.AttemptRecord) error {
	isKeyed := map[uint64]bool{}
	for _, key := range c.operations.keys {
		isKeyed[key.reply.Nonce] = true
	}
	for _, stream := range c.apiStreams.streams {
		isKeyed[stream.nonce] = true
	}
	requestIDs := map[uint64]string{}
	for _, record := range records {
		if firstID, isKnown := requestIDs[record.Nonce]; isKnown && isKeyed[record.Nonce] && firstID != record.RequestID {
			return fmt.Errorf("one key reached servers as %s and as %s: %+v", firstID, record.RequestID, record)
		}
		requestIDs[record.Nonce] = record.RequestID
	}
	return nil
}
