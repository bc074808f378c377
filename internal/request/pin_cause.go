package request

// The reasons why a reply cannot be preempted. They are metric labels.
const (
	// PinCauseContinuation means that the pool's servers cannot continue any reply.
	PinCauseContinuation = "continuation"
	// PinCauseSampling is a penalty or another sampling parameter that depends on the output so far.
	PinCauseSampling = "sampling"
	// PinCauseModelDefault is such a parameter among the model's defaults.
	PinCauseModelDefault = "model_default"
	// PinCauseGrammar is a response_format or a forced tool call.
	PinCauseGrammar = "grammar"
	// PinCauseParameters is any other parameter that rules out a continuation, such as several choices.
	PinCauseParameters = "parameters"
	// PinCauseUnknownField is a request field whose effect on a continuation is not known.
	PinCauseUnknownField = "unknown_field"
	// PinCauseOutput is output that cannot be continued, such as a streamed tool call.
	PinCauseOutput = "output"
)
