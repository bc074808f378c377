package multiplex

import (
	"errors"
	"io"
	"time"

	"golang.org/x/net/http2"

	"lengthwise/internal/base/wakeup"
)

// maxSettingCount bounds the work for one SETTINGS frame. The protocol defines fewer than ten.
const maxSettingCount = 100

const (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// readFrames returns the error that ends the connection.
func (connection *connection) readFrames() error {
	if err := connection.readPreface(); err != nil {
		return err
	}
	for {
		frame, err := connection.reader.ReadFrame()
		if err := connection.handleFrame(frame, err); err != nil {
			return err
		}
	}
}

func (connection *connection) readPreface() error {
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(connection.input, preface); err != nil {
		return err
	}
	if string(preface) != http2.ClientPreface {
		return errProtocol
	}
	frame, err := connection.reader.ReadFrame()
	if err != nil {
		return err
	}
	if _, isSettings := frame.(*http2.SettingsFrame); !isSettings {
		return errProtocol
	}
	connection.mutex.Lock()
	if !connection.isFinished { // Otherwise the deadline ends the connection.
		_ = connection.socket.SetReadDeadline(time.Time{})
	}
	connection.mutex.Unlock()
	return connection.handleFrame(frame, nil)
}

// handleFrame takes the results of one ReadFrame.
func (connection *connection) handleFrame(frame http2.Frame, err error) error {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	if err == nil {
		err = connection.applyFrameLocked(frame)
	}
	if streamError, isStreamError := errors.AsType[http2.StreamError](err); isStreamError {
		connection.rejectStreamLocked(streamError)
		return nil
	}
	return err
}

func (connection *connection) applyFrameLocked(frame http2.Frame) error {
	switch frame := frame.(type) {
	case *http2.MetaHeadersFrame:
		return connection.applyHeadersLocked(frame)
	case *http2.DataFrame:
		return connection.applyDataLocked(frame)
	case *http2.WindowUpdateFrame:
		return connection.applyWindowUpdateLocked(frame)
	case *http2.SettingsFrame:
		return connection.applySettingsLocked(frame)
	case *http2.RSTStreamFrame:
		stream, err := connection.findStreamLocked(frame.StreamID)
		if stream != nil {
			stream.closeLocked(newStreamError(frame.StreamID, frame.ErrCode))
		}
		return err
	case *http2.PingFrame:
		if !frame.IsAck() {
			_ = connection.writer.WritePing(true, frame.Data)
			connection.flushLocked()
		}
	case *http2.PriorityFrame:
		if frame.StreamDep == frame.StreamID {
			return errProtocol
		}
	case *http2.GoAwayFrame:
		connection.beginShutdownLocked()
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func newStreamError(streamID uint32, code http2.ErrCode) http2.StreamError {
	return http2.StreamError{StreamID: streamID, Code: code}
}

// findStreamLocked returns nil for a stream that is closed or came after the GOAWAY frame, and an error for one that
// the client has not opened.
func (connection *connection) findStreamLocked(streamID uint32) (*Stream, error) {
	if streamID%2 == 0 || streamID > connection.lastStreamID && !connection.isShuttingDown {
		return nil, errProtocol
	}
	return connection.streams[streamID], nil
}

// rejectStreamLocked resets a stream, which may be one whose header block the framer has rejected.
func (connection *connection) rejectStreamLocked(cause http2.StreamError) {
	if !connection.isShuttingDown {
		connection.lastStreamID = max(connection.lastStreamID, cause.StreamID)
	}
	if stream := connection.streams[cause.StreamID]; stream != nil {
		stream.closeLocked(cause)
	}
	_ = connection.writer.WriteRSTStream(cause.StreamID, cause.Code)
	connection.flushLocked()
}

func (connection *connection) applyHeadersLocked(frame *http2.MetaHeadersFrame) error {
	streamID := frame.StreamID
	if stream := connection.streams[streamID]; stream != nil {
		return stream.applyTrailersLocked(frame)
	}
	switch {
	case streamID%2 == 0 || streamID <= connection.lastStreamID:
		return errProtocol
	case connection.isShuttingDown: // The GOAWAY frame tells the client that it can repeat the request elsewhere.
		return nil
	case frame.HasPriority() && frame.Priority.StreamDep == streamID:
		return newStreamError(streamID, http2.ErrCodeProtocol)
	case connection.handlerCount.Load() >= int64(connection.options.MaxStreams),
		connection.server.handlerCount.Load() >= int64(connection.options.MaxHandlers):
		return newStreamError(streamID, http2.ErrCodeRefusedStream)
	}
	contentLength, isValid := parseContentLength(frame)
	if !isValid {
		return newStreamError(streamID, http2.ErrCodeProtocol)
	}
	connection.lastStreamID = streamID
	connection.startStreamLocked(frame, contentLength)
	return nil
}

func (connection *connection) applyDataLocked(frame *http2.DataFrame) error {
	stream, err := connection.findStreamLocked(frame.StreamID)
	if err != nil {
		return err
	}
	if !connection.receiveWindow.take(int(frame.Length)) {
		return errFlowControl
	}
	keptByteCount := 0
	if stream != nil {
		keptByteCount, err = stream.applyDataLocked(frame)
	} else if frame.StreamID <= connection.lastStreamID && frame.StreamEnded() {
		// The client may not have seen the stream's reset yet, so one answer for all of its frames is enough.
		err = newStreamError(frame.StreamID, http2.ErrCodeStreamClosed)
	}
	connection.refundLocked(0, &connection.receiveWindow, int(frame.Length)-keptByteCount)
	return err
}

func (connection *connection) applyWindowUpdateLocked(frame *http2.WindowUpdateFrame) error {
	if frame.StreamID == 0 {
		if connection.sendWindow += int64(frame.Increment); connection.sendWindow > maxWindowBytes {
			return errFlowControl
		}
		connection.wakeBlockedStreamLocked()
		return nil
	}
	stream, err := connection.findStreamLocked(frame.StreamID)
	if stream != nil && !stream.addCreditLocked(int64(frame.Increment)) {
		return newStreamError(frame.StreamID, http2.ErrCodeFlowControl)
	}
	return err
}

func (connection *connection) applySettingsLocked(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	if frame.NumSettings() > maxSettingCount {
		return errProtocol
	}
	previousWindow := connection.initialSendWindow
	err := frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			connection.headerEncoder.SetMaxDynamicTableSize(setting.Val)
		case http2.SettingInitialWindowSize:
			connection.initialSendWindow = int64(setting.Val)
		}
		return setting.Valid()
	})
	if err != nil {
		return err
	}
	if growth := connection.initialSendWindow - previousWindow; growth != 0 {
		for _, stream := range connection.streams {
			if !stream.addCreditLocked(growth) {
				return errFlowControl
			}
		}
	}
	_ = connection.writer.WriteSettingsAck()
	connection.flushLocked()
	return nil
}

// addCreditLocked returns false if the stream's window overflows.
func (stream *Stream) addCreditLocked(byteCount int64) bool {
	if stream.sendWindow <= 0 {
		wakeup.Send(stream.signals)
	}
	stream.sendWindow += byteCount
	return stream.sendWindow <= maxWindowBytes
}
