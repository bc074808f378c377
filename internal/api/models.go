package api

import (
	"math"
	"net/http"
	"strings"
	"time"
)

// modelCreationTime fills a field that the SDKs require and a gateway cannot know.
const modelCreationTime = 0

// modelObject has the fields of both OpenAI's and Anthropic's API.
type modelObject struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	OwnedBy string `json:"owned_by"`
	// MaxModelLength is the context length under vLLM's and SGLang's name for it, and MaxInputTokens under Anthropic's.
	MaxModelLength int `json:"max_model_len,omitempty"`
	MaxInputTokens int `json:"max_input_tokens,omitempty"`

	Type        string    `json:"type"`
	DisplayName string    `json:"display_name"`
	CreatedAt   time.Time `json:"created_at"`
	Lifecycle   string    `json:"lifecycle"`
}

func (call *call) newModelObject(model string) modelObject {
	contextLength := call.findContextLength(model)
	return modelObject{
		ID: model, Object: "model", Created: modelCreationTime, OwnedBy: "lengthwise",
		MaxModelLength: contextLength, MaxInputTokens: contextLength,
		Type: "model", DisplayName: model, CreatedAt: time.Unix(modelCreationTime, 0).UTC(), Lifecycle: "active",
	}
}

// findContextLength returns 0 if the length is unknown. An alias has the shortest of its targets' lengths, or that of
// a longer fallback.
func (call *call) findContextLength(name string) int {
	getContextLength := call.server.options.GetContextLength
	route, err := call.findRoute(name)
	if err != nil || getContextLength == nil {
		return 0
	}
	if route == nil {
		return getContextLength(name)
	}
	length := math.MaxInt
	for _, target := range route.Targets {
		length = min(length, getContextLength(target.Pool))
	}
	for _, fallback := range route.Fallbacks {
		length = max(length, getContextLength(fallback.Pool))
	}
	return length
}

func listModels(call *call) error {
	models := []modelObject{}
	for _, model := range call.server.listModelNames() {
		models = append(models, call.newModelObject(model))
	}
	page := struct {
		Object  string        `json:"object"`
		Data    []modelObject `json:"data"`
		HasMore bool          `json:"has_more"`
		FirstID *string       `json:"first_id"`
		LastID  *string       `json:"last_id"`
	}{Object: "list", Data: models}
	if len(models) > 0 {
		page.FirstID, page.LastID = &models[0].ID, &models[len(models)-1].ID
	}
	return call.writeValue(page)
}

func getModel(call *call) error {
	name := call.request.PathValue("model")
	route, err := call.findRoute(name)
	if err != nil {
		return err
	}
	if route == nil {
		call.observation.Model = name
	}
	return call.writeValue(call.newModelObject(name))
}

func newUnknownModelError(name string, knownNames []string) error {
	err := newError(http.StatusNotFound, "model_not_found",
		"The model %.256q does not exist; expected one of: %s.", name, strings.Join(knownNames, ", "))
	err.Param = "model"
	return err
}
