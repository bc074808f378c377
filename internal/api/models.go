package api

import (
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
	for _, model := range call.server.listModelNames() {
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
	name := call.request.PathValue("model")
	route, err := call.findRoute(name)
	if err != nil {
		return err
	}
	if route == nil {
		call.observation.Model = name
	}
	return call.writeValue(newModelObject(name))
}

func newUnknownModelError(name string, knownNames []string) error {
	err := newError(http.StatusNotFound, "model_not_found",
		"The model %.256q does not exist; expected one of: %s.", name, strings.Join(knownNames, ", "))
	err.Param = "model"
	return err
}
