package api

import (
	"slices"

	"lengthwise/internal/alias"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

func (server *Server) listModelNames() []string {
	return server.options.GetAliases().AppendNames(server.options.GetModels())
}

// findRoute returns nil for a pool's own name, and an error for an unknown name.
func (call *call) findRoute(name string) (*alias.Route, error) {
	isPoolModel := slices.Contains(call.server.options.GetModels(), name)
	route := call.server.options.GetAliases().FindRoute(name, isPoolModel)
	if route == nil && !isPoolModel {
		return nil, newUnknownModelError(name, call.server.listModelNames())
	}
	return route, nil
}

// selectTarget resolves the model of chat. targets is nil without fallbacks, and otherwise starts with selected. The
// stored request holds only the result, so that neither a reload nor a replica with other aliases can move its reply to
// another model. Its fingerprint stays that of the client's body.
func (call *call) selectTarget(chat *openai.Request) (selected alias.Target, targets []alias.Target, err error) {
	route, err := call.findRoute(chat.Model)
	if err != nil {
		return selected, nil, err
	}
	selected = alias.Target{Pool: chat.Model, Model: chat.Model}
	if route != nil {
		selected = route.SelectTarget(chat.ComputeConversationKey(call.observation.Caller))
	}
	if (selected.Endpoint.IsForwarded() || chat.Endpoint.IsForwarded()) && selected.Endpoint != chat.Endpoint {
		return selected, nil, newEndpointError(chat.Model, selected.Endpoint)
	}
	if chat.LoRAPath != "" { // No other pool has that adapter.
		selected, err = call.selectAdapter(selected, chat.LoRAPath)
	} else if route != nil && len(route.Fallbacks) > 0 {
		targets = route.ListTargets(selected)
	}
	return selected, targets, err
}

// selectAdapter applies lora_path as if model named that adapter, so that a client reaches only the listed ones.
func (call *call) selectAdapter(target alias.Target, name string) (alias.Target, error) {
	adapter := alias.Target{Pool: target.Pool, Model: name, Endpoint: target.Endpoint}
	route := call.server.options.GetAliases().FindRoute(name, true)
	isListed := route != nil && len(route.Targets) == 1 && route.Targets[0].Target == adapter && name != target.Pool
	if !isListed || target.Model != target.Pool && target != adapter {
		return target, openai.NewInvalidRequestError("lora_path", "invalid_value",
			"Invalid value for 'lora_path': expected an adapter that is listed for the model %q, got %.64q.",
			target.Model, name)
	}
	return adapter, nil
}

// buildTargetSpec returns the fields that stored and forwarded requests have in common. It leaves chat unchanged.
func (call *call) buildTargetSpec(chat *openai.Request, target alias.Target) *request.Spec {
	options, routed := &call.server.options, *chat
	routed.SetModel(target.Pool, target.GetServerName())
	call.observation.Model = target.Pool
	spec := routed.BuildSpec(call.observation.Caller)
	if target.Model != target.Pool {
		spec.Adapter = target.Model
	}
	if chat.Model != target.Pool {
		spec.RequestedModel = chat.Model
	}
	if options.RecordsEndUser {
		spec.EndUser = chat.GetEndUser()
	}
	if options.NeedsCacheIsolation != nil && options.NeedsCacheIsolation(spec.Model) {
		spec.Traits |= uint32(openai.TraitIsolated)
	}
	spec.ReceiveTime = call.observation.StartTime.UnixMicro()
	if spec.Traceparent = call.observation.Traceparent; spec.Traceparent != "" {
		spec.Tracestate = parseTracestate(call.request.Header)
	}
	return spec
}
