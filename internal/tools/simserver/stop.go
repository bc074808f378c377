package simserver

import (
	"bytes"
	"slices"
)

// stopMatcher matches stop strings against one attempt's content only, as real engines do.
type stopMatcher struct {
	stops []string
	// partialByteCount is the length of the longest text that can start a stop string without completing it.
	partialByteCount int
	// lags withholds partialByteCount bytes at all times. includesStop withholds nothing, and keeps the stop
	// string in the output. With neither, whole tokens are withheld while they can start a stop string.
	lags, includesStop bool
	// releasedTail is the end of the released text if includesStop is set.
	releasedTail []byte
}

func newStopMatcher(j *job, quirks *Quirks) stopMatcher {
	matcher := stopMatcher{stops: j.stops, lags: quirks.StopLag && !j.includesStop, includesStop: quirks.StopLag && j.includesStop}
	for _, stop := range j.stops {
		matcher.partialByteCount = max(matcher.partialByteCount, len(stop)-1)
	}
	return matcher
}

// truncateAtStop shortens the unreleased text and returns true if it completes a stop string.
func (matcher *stopMatcher) truncateAtStop(pending *[]byte) (found bool) {
	for _, stop := range matcher.stops {
		if index := bytes.Index(slices.Concat(matcher.releasedTail, *pending), []byte(stop)); index >= 0 {
			if matcher.includesStop {
				index += len(stop) - len(matcher.releasedTail)
			}
			*pending, found = (*pending)[:index], true
		}
	}
	return found
}

// releaseText returns the number of leading bytes of pending that are sent now.
func (matcher *stopMatcher) releaseText(pending []byte) int {
	switch {
	case matcher.lags:
		return max(0, len(pending)-matcher.partialByteCount)
	case matcher.includesStop:
		tail := slices.Concat(matcher.releasedTail, pending)
		matcher.releasedTail = tail[max(0, len(tail)-matcher.partialByteCount):]
		return len(pending)
	}
	for _, stop := range matcher.stops {
		for length := 1; length < len(stop); length++ {
			if bytes.HasSuffix(pending, []byte(stop[:length])) {
				return 0
			}
		}
	}
	return len(pending)
}
