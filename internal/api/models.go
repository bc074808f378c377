package api

import (
	"net/http"
	"slices"
	"strings"
)

// modelCreationTime fills a field that the SDKs require and a gateway cannot know.
const modelCreationTime = 0

type modelObject struct {
	ID      string `json:"id"`
	Object  string `json:"object"`
	Created int64  `json:"created"`
	OwnedBy string `json:"owned_by"`
}

func newModelObject(model string) modelObject {
	return modelObject{ID: model, Object: "model", Created: modelCreationTime, OwnedBy: "lengthwise"}
}

func listModels(call *call) error {
	models := []modelObject{}
	for _, model := range call.server.options.GetModels() {
		models = append(models, newModelObject(model))
	}
	return call.writeValue(struct {
		Object string        `json:"object"`
		Data   []modelObject `json:"data"`
	}{"list", models})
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
