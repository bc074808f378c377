package engine

import (
	"bytes"
	"unicode"
)

// markerMatcher finds the opening marker of reasoning at the start of a reply's text. A request can switch the
// server's reasoning parser off, and a template renders such text after a closed, empty reasoning block.
type markerMatcher struct {
	// remainder is the part of the marker that has not arrived. It is empty once the text has matched or differed.
	remainder  []byte
	hasStarted bool
}

func newMarkerMatcher(plan *attemptPlan) (matcher markerMatcher) {
	if plan.policy.refusesMarkedText && plan.prefix.Reasoning == "" {
		matcher.remainder = []byte(plan.prefix.Markers.Opening)
		matcher.addText([]byte(plan.prefix.Text))
	}
	return matcher
}

// addText reports whether text completes the marker.
func (matcher *markerMatcher) addText(text []byte) bool {
	if len(matcher.remainder) == 0 {
		return false
	}
	if !matcher.hasStarted {
		text = bytes.TrimLeftFunc(text, unicode.IsSpace)
		matcher.hasStarted = len(text) > 0
	}
	length := min(len(text), len(matcher.remainder))
	if !bytes.Equal(text[:length], matcher.remainder[:length]) {
		matcher.remainder = nil
		return false
	}
	matcher.remainder = matcher.remainder[length:]
	return len(matcher.remainder) == 0
}
