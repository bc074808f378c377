package fit

import (
	"cmp"

	"lengthwise/internal/request"
)

// IsContextAmple reports whether a request is assumed never to fill a context, so that it never has to move to a
// longer one.
func IsContextAmple(spec *request.Spec, contextLength int) bool {
	return promptSafetyFactor*int(spec.PromptTokenCount)+cmp.Or(int(spec.MaxTokenCount), ampleReplyTokenCount) <= contextLength
}
