package eventstream

import (
	"time"

	"lengthwise/internal/request"
)

const (
	// FromStart is the resume position of a client that has no event yet.
	FromStart = -1
	// MaxBatchBytes is the buffer size at which Advance stops. It bounds the memory that a slow reader holds.
	MaxBatchBytes = 64 << 10
	// IdleEventInterval is the silence after which an IdleRenderer's event replaces a keep-alive comment. It is a fifth
	// of Codex's timeout, and long enough that other clients rarely see the event.
	IdleEventInterval = time.Minute
)

// Renderer turns one request's output into the events of one wire format.
type Renderer interface {
	// GetFirstNumber returns the number of the stream's first event.
	GetFirstNumber() int
	// RenderStart emits the events that precede all output.
	RenderStart(*Encoder)
	// RenderEvent emits the events for one output event.
	RenderEvent(*Encoder, request.Event)
	// RenderEnd emits the events for the result of a terminal view. It is called
	// again while it returns true, so that large events need not be in memory together.
	RenderEnd(*Encoder, request.View) (hasMore bool)
}

// IdleRenderer is a Renderer whose format has an event that only keeps a client waiting. It is not part of a replay.
type IdleRenderer interface {
	AppendIdleEvent(buffer []byte, lastNumber int) []byte
}

// Cursor is one reader's position in a stream. It is not safe for concurrent use.
type Cursor struct {
	renderer     Renderer
	encoder      Encoder
	outputOffset int
	started      bool
	ended        bool
	// idleDuration is the time that keep-alive comments have covered since event idleNumber or an idle event.
	idleDuration time.Duration
	idleNumber   int
}

// NewCursor returns a cursor that yields the events whose numbers exceed resumeAfter.
func NewCursor(renderer Renderer, resumeAfter int) *Cursor {
	return &Cursor{renderer: renderer, encoder: Encoder{nextNumber: renderer.GetFirstNumber(), resumeAfter: resumeAfter}}
}

// Advance appends the events of view that follow the cursor to buffer. hasMore
// reports that it stopped at MaxBatchBytes. view may be older than an earlier
// one, and the zero View yields only the events that precede all output.
func (cursor *Cursor) Advance(buffer []byte, view request.View) (extended []byte, hasMore bool) {
	cursor.encoder.buffer = buffer
	hasMore = !cursor.ended && cursor.renderView(view)
	extended, cursor.encoder.buffer = cursor.encoder.buffer, nil
	return extended, hasMore
}

func (cursor *Cursor) renderView(view request.View) (hasMore bool) {
	if !cursor.started {
		cursor.started = true
		cursor.renderer.RenderStart(&cursor.encoder)
	}
	for cursor.outputOffset < len(view.Output) {
		if len(cursor.encoder.buffer) >= MaxBatchBytes {
			return true
		}
		event, size := view.Output[cursor.outputOffset:].DecodeEvent()
		cursor.outputOffset += size
		cursor.renderer.RenderEvent(&cursor.encoder, event)
	}
	for view.GetResult() != nil && !cursor.ended {
		if len(cursor.encoder.buffer) >= MaxBatchBytes {
			return true
		}
		cursor.ended = !cursor.renderer.RenderEnd(&cursor.encoder, view)
	}
	return false
}

// AppendKeepAlive appends what a stream sends after it has been idle for interval.
func (cursor *Cursor) AppendKeepAlive(buffer []byte, interval time.Duration) []byte {
	if lastNumber := cursor.GetLastNumber(); lastNumber != cursor.idleNumber {
		cursor.idleNumber, cursor.idleDuration = lastNumber, 0
	}
	renderer, hasIdleEvent := cursor.renderer.(IdleRenderer)
	if cursor.idleDuration += interval; !hasIdleEvent || cursor.idleDuration < IdleEventInterval {
		return append(buffer, KeepAlive...)
	}
	cursor.idleDuration = 0
	return renderer.AppendIdleEvent(buffer, cursor.idleNumber)
}

// HasEnded reports whether the cursor has passed the stream's last event.
func (cursor *Cursor) HasEnded() bool { return cursor.ended }

// GetLastNumber returns the number of the last event that the cursor has passed, yielded or not.
func (cursor *Cursor) GetLastNumber() int { return cursor.encoder.nextNumber - 1 }
