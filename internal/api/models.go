package api

import (
	"net/http"
	"slices"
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

	Type        string    `json:"type"`
	DisplayName string    `json:"display_name"`
	CreatedAt   time.Time `json:"created_at"`
	Lifecycle   string    `json:"lifecycle"`
}

func newModelObject(model string) modelObject {
	return modelObject{
		ID: model, Object: "model", Created: modelCreationTime, OwnedBy: "lengthwise",
		Type: "model", DisplayName: model, CreatedAt: time.Unix(modelCreationTime, 0).UTC(), Lifecycle: "active",
	}
}

func listModels(call *call) error {
	models := []modelObject{}
	for _, model := range call.server.options.GetModels() {
		models = append(models, newModelObject(model))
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
	if err := call.selectModel(call.request.PathValue("model")); err != nil {
		return err
	}
	return call.writeValue(newModelObject(call.observation.Model))
}

func (call *call) selectModel(model string) error {
	models := call.server.options.GetModels()
	if !slices.Contains(models, model) {
		err := newError(http.StatusNotFound, "model_not_found", "The model %.256q does not exist; expected one of: %s.", model, strings.Join(models, ", "))
		err.Param = "model"
		return err
	}
	call.observation.Model = model
	return nil
}
