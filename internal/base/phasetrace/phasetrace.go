// Package phasetrace records when each request passes the points between its receipt and its first token.
// It does nothing unless the binary is built with the tag "phasetrace". See journal/time-breakdown.md.
package phasetrace

import "time"

// Point is a step on the path to the first token.
type Point byte

// The process that has the client's connection records the first three points, and the shard's leader the others.
const (
	Received Point = iota
	Parsed
	Delivered
	Submitted
	Admitted
	Stored
	Started
	OutputReceived
	OutputCommitted
	PointCount
)

// Event is one record of a trace file, in the little-endian form of encoding/binary.
type Event struct {
	ID        [24]byte
	UnixNanos int64
	Point     Point
}

// Record notes that the request with the given ID passes point now.
func Record(id [24]byte, point Point) {
	if IsEnabled {
		RecordAt(id, point, time.Now())
	}
}

// RecordAt is Record for an earlier time.
func RecordAt(id [24]byte, point Point, at time.Time) {
	if IsEnabled {
		appendEvent(Event{id, at.UnixNano(), point})
	}
}
