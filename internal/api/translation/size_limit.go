package translation

import (
	"net/http"

	"lengthwise/internal/openai"
)

// A translated request may be maxExpansionFactor times as large as its input, which covers the escaping of tool
// arguments, plus maxAddedBytes for what the translation adds to small tools and messages.
const (
	maxExpansionFactor = 2
	maxAddedBytes      = 256 << 10
)

func (builder *Builder) getSize() int {
	return len(builder.parameters) + len(builder.tools) + builder.GetMessageSize()
}

// VisitElements stops as soon as the request outgrows its input. Only an array can repeat a part of the input,
// such as a namespace's name or a referenced item, so no translation gets far past the limit.
func (builder *Builder) VisitElements(array openai.Field, visit func(element openai.Field)) {
	maxBytes := maxExpansionFactor*builder.InputSize + maxAddedBytes
	builder.Validator.VisitElements(array, func(element openai.Field) {
		if visit(element); builder.getSize() > maxBytes {
			err := openai.NewInvalidRequestError(array.BuildPath(), "request_too_large",
				"Translating '%s' makes the chat request exceed %d bytes, the limit for an input of %d bytes.",
				array.BuildPath(), maxBytes, builder.InputSize)
			err.Status = http.StatusRequestEntityTooLarge
			builder.RecordError(err)
		}
	})
}
