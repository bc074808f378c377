package remote

import (
	"math"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/fit"
)

// feed is what a client has of one request, once it has received the records that are sent or pending. The mutex of
// its sender guards it.
type feed struct {
	number     uint64
	isSnapshot bool
	// read returns the request's current state.
	read func() (request.View, error)
	// ended is closed once hasEnded is set.
	ended    chan struct{}
	hasEnded bool

	hasSpec         bool
	summary         *request.Summary
	outputByteCount int
	outputEpoch     uint64
	tokenCount      int
	// pending holds the records that wait for the window. Their output is the store's own.
	pending []record
}

func newFeed(open *Open) *feed {
	return &feed{
		number: open.Feed, isSnapshot: open.IsSnapshot, ended: make(chan struct{}),
		hasSpec: open.HasSpec, outputByteCount: int(min(open.OutputByteCount, math.MaxInt)), outputEpoch: open.OutputEpoch,
	}
}

// isBehind reports whether the client needs view. One that gets no output before the end needs only the growth that
// its reader budget counts.
func (feed *feed) isBehind(view request.View) bool {
	newByteCount := len(view.Output) - feed.outputByteCount
	return view.Summary != feed.summary ||
		newByteCount > 0 && (!fit.CanRestart(view.Spec) || newByteCount > overload.SmallBytes || feed.outputByteCount == 0)
}

// advance moves the feed to view. It returns the new output, and the records that must precede it.
func (feed *feed) advance(view request.View) (records []record, output []byte) {
	if !feed.hasSpec {
		feed.hasSpec = true
		records = append(records, record{recordSpec, feed.number, transport.MustMarshal(removePrompt(view.Spec))})
	}
	if view.Summary != feed.summary {
		feed.summary = view.Summary
		records = append(records, record{recordSummary, feed.number, transport.MustMarshal(view.WithSpec(nil))})
		if epoch := computeOutputEpoch(view.Summary); epoch != feed.outputEpoch {
			feed.outputEpoch, feed.outputByteCount = epoch, 0
			records = append(records, record{recordRestart, feed.number, nil})
		}
	}
	// A request that has failed for damage has no output here, but the client keeps what it has.
	output = view.Output[min(feed.outputByteCount, len(view.Output)):]
	feed.outputByteCount, feed.tokenCount = feed.outputByteCount+len(output), view.TokenCount
	return records, output
}

// isAtLastView reports whether no later view can follow the one to which the feed has advanced.
func (feed *feed) isAtLastView() bool { return feed.isSnapshot || feed.summary.IsFinished() }

func (feed *feed) end() {
	if !feed.hasEnded {
		feed.hasEnded = true
		close(feed.ended)
	}
}

// removePrompt returns spec without the fields that grow with the prompt, and that only a leader needs.
func removePrompt(spec *request.Spec) *request.Spec {
	spec = spec.WithBody(nil)
	spec.BodyChunks, spec.PresentationChunks, spec.PrefixHashes = nil, nil, nil
	return spec
}

func sumPayloadBytes(records []record) (byteCount int) {
	for _, summed := range records {
		byteCount += len(summed.payload)
	}
	return byteCount
}
