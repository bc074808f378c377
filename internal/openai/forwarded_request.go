package openai

import (
	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// ParseForwardedRequest validates the fields of an embedding or rerank request that the gateway uses. The server judges
// the input. vectorCount is 0 for a rerank request, and otherwise at most maxVectorCount. Errors are of type *Error.
func ParseForwardedRequest(
	endpoint request.Endpoint, body []byte, maxVectorCount int,
) (parsed *Request, vectorCount int, err error) {
	document, err := ValidateJSON(body)
	if err != nil {
		return nil, 0, err
	}
	object := readObject(document.GetRootField())
	parsed = &Request{
		Endpoint: endpoint, Body: document.Body, Model: readModel(object), LoRAPath: object.getString("lora_path"),
		ChoiceCount: 1, MaxTokenCount: 1, user: object.getString("user"), traits: TraitUnstreamed | TraitWholeResponse,
		prompt: promptSummary{tokenCount: len(document.Body) / bytesPerToken},
	}
	if object.err != nil {
		return nil, 0, object.err
	}
	if endpoint == request.Endpoint_EMBEDDINGS {
		for _, element := range object.getValue("input").ForEach { // A scalar yields itself.
			if vectorCount++; vectorCount >= maxVectorCount || element.Type == gjson.Number {
				break
			}
		}
	}
	return parsed, vectorCount, nil
}
