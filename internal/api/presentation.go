package api

import (
	"net/http"

	"lengthwise/internal/api/completion"
	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/responses"
	"lengthwise/internal/request"
)

// presentation is Spec.Presentation: a format byte and that format's parameters.
// Empty means formatCompletion. The values are part of the disk format.
type presentation []byte

const (
	formatCompletion          byte = 0
	formatCompletionWithUsage byte = 1
	formatResponses           byte = 2
)

func newCompletionPresentation(includeUsage bool) presentation {
	if includeUsage {
		return presentation{formatCompletionWithUsage}
	}
	return nil
}

func (stored presentation) getFormat() byte {
	if len(stored) == 0 {
		return formatCompletion
	}
	return stored[0]
}

// newRenderer returns a renderer for the format in which the request was created.
func newRenderer(id request.ID, spec *request.Spec) (eventstream.Renderer, error) {
	switch format := presentation(spec.GetPresentation()).getFormat(); format {
	case formatCompletion, formatCompletionWithUsage:
		return completion.NewRenderer(id, spec, format == formatCompletionWithUsage), nil
	case formatResponses:
		return responses.NewRenderer(id, spec, spec.Presentation[1:]), nil
	default:
		return nil, newError(http.StatusServiceUnavailable, "unknown_format",
			"The request has stream format %d, which this replica's version cannot render. Retry on another replica.", format)
	}
}
