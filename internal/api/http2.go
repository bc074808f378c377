package api

import "lengthwise/internal/base/multiplex"

const (
	// maxStreamsPerConnection is far above the usual 250, because some clients queue calls instead of opening a second
	// connection.
	maxStreamsPerConnection = 10_000
	// minSharingStreamCount is the number of streams on a connection from which their updates wait for each other.
	minSharingStreamCount = 8
)

func (server *Server) newHTTP2Server() *multiplex.Server {
	limits := &server.options.Limits
	return multiplex.NewServer(multiplex.Options{
		Handler: server.httpServer.Handler, Screen: server.screenStream, MaxStreams: maxStreamsPerConnection,
		MaxHandlers:       limits.maxStreamCount + server.options.Descriptors.GetRefusalLimit(),
		MaxSmallBodyBytes: maxScreenedBytes,
		MaxHeaderBytes:    headerParsingFactor * limits.MaxHeaderBytes, PrefaceTimeout: limits.HeaderTimeout,
		WriteTimeout: limits.WriteTimeout, IdleTimeout: limits.IdleTimeout, Logger: server.options.Logger,
	})
}

// isMultiplexed reports whether the call shares its connection.
func (call *call) isMultiplexed() bool { return call.multiplexed != nil }

// writeMultiplexed lets only the middle of a stream wait for the frames of others. The handler's return sends the end.
func (stream *stream) writeMultiplexed(events []byte, isUrgent bool) error {
	err := stream.writeParts(stream.output, events)
	if !stream.cursor.HasEnded() && (isUrgent || stream.multiplexed.CountOpenStreams() < minSharingStreamCount) {
		stream.multiplexed.Flush()
	}
	return err
}
