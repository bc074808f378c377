package request

// View is an immutable snapshot of a request's committed state.
type View struct {
	*Summary
	// Output holds every committed event. It is a prefix of the Output of any later View, unless a Restart
	// follows. Only inside the store does it include Summary.StagedOutput and Summary.DiscardedOutputs.
	Output Output
	// TokenCount is the number of tokens in Output.
	TokenCount int
	// OutputTime is the Entry.WallTime of the open attempt's last fragment, or 0. Only a replica's own store sets it.
	OutputTime int64
}

// IsBound reports whether the request has visible output, and so is bound to ProfileId. That is 0 for output of release
// 0.4 or earlier.
func (view View) IsBound() bool { return view.ProfileId != 0 || view.TokenCount > 0 }

// Subscription follows one request's committed state on the local replica.
type Subscription interface {
	// Read returns the current state without blocking. An error means that this
	// replica cannot continue the stream, and the client must resume on another.
	Read() (View, error)
	// Updates receives a value after the result of Read has changed.
	Updates() <-chan struct{}
	// SetInlineReader registers read, which must not block, to be called after a
	// change, on any goroutine and possibly concurrently. If it returns true, Updates gets no value.
	// It may be called only once.
	SetInlineReader(read func() bool)
	// Close releases the subscription.
	Close()
}
