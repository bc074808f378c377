package openai

import (
	"net/http"

	"lengthwise/internal/request"
)

// NewContinuationUnsupportedFailure returns the result of an interrupted reply that no server can continue.
func NewContinuationUnsupportedFailure() *request.Failure {
	return &request.Failure{
		HttpStatus: http.StatusBadGateway, Type: TypeServer, Code: "continuation_unsupported",
		Message: "The generation was interrupted, and no server can continue it.",
	}
}
