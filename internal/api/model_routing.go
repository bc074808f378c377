package api

import (
	"slices"

	"lengthwise/internal/alias"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// modelSelection tells how an alias or an adapter was resolved. It is zero for a pool's own name.
type modelSelection struct{ requestedModel, adapter string }

func (server *Server) listModelNames() []string {
	return server.options.GetAliases().AppendNames(server.options.GetModels())
}

// findRoute returns nil for a pool's own name, and an error for an unknown name.
func (call *call) findRoute(name string) (alias.Route, error) {
	isPoolModel := slices.Contains(call.server.options.GetModels(), name)
	route := call.server.options.GetAliases().FindRoute(name, isPoolModel)
	if route == nil && !isPoolModel {
		return nil, newUnknownModelError(name, call.server.listModelNames())
	}
	return route, nil
}

// selectModel makes chat name a pool. The stored request holds only the result, so that neither a reload nor a
// replica with other aliases can move its reply to another model. Its fingerprint stays that of the client's body.
func (call *call) selectModel(chat *openai.Request) (selection modelSelection, err error) {
	route, err := call.findRoute(chat.Model)
	if err != nil {
		return selection, err
	}
	if route != nil {
		target := route.SelectTarget(chat.ComputeConversationKey(call.observation.Caller))
		selection.requestedModel = chat.Model
		if target.Model != target.Pool {
			selection.adapter = target.Model
		}
		chat.SetModel(target.Pool, target.Model)
	}
	call.observation.Model = chat.Model
	return selection, nil
}

// recordAttribution adds the fields that responses and the usage log show, and that do not affect the generation.
func (call *call) recordAttribution(spec *request.Spec, chat *openai.Request, selection modelSelection) {
	spec.RequestedModel = selection.requestedModel
	// A replica of version 2 would render the pool's name, and a resumed stream must not change.
	if selection.adapter != "" && call.backend.GetClusterVersion() >= 3 {
		spec.Adapter = selection.adapter
	}
	if call.server.options.RecordsEndUser {
		spec.EndUser = chat.GetEndUser()
	}
}
