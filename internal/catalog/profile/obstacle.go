package profile

// Obstacle is the reason why a server does not continue text or reasoning. The values are part of the stored format.
type Obstacle string

// The obstacles. Explain describes each.
const (
	ObstacleDisabled           Obstacle = "disabled"
	ObstacleUnrecognized       Obstacle = "unrecognized_engine"
	ObstaclePromptRejected     Obstacle = "prompt_rejected"
	ObstacleRejected           Obstacle = "continuation_rejected"
	ObstacleNewTurn            Obstacle = "new_turn"
	ObstacleWrongChannel       Obstacle = "wrong_channel"
	ObstaclePromptChanged      Obstacle = "prompt_changed"
	ObstacleReplyEnded         Obstacle = "reply_ended"
	ObstaclePrefixIgnored      Obstacle = "prefix_ignored"
	ObstacleNoReasoningParser  Obstacle = "no_reasoning_parser"
	ObstacleMandatoryReasoning Obstacle = "mandatory_reasoning"
	ObstacleSamplerState       Obstacle = "sampler_state"
	ObstacleNoReasoning        Obstacle = "no_reasoning"
	ObstacleUnprovenLabel      Obstacle = "unproven_label"
	ObstacleNoGeneration       Obstacle = "no_generation"
)

var explanations = map[Obstacle]string{
	ObstacleDisabled: "the pool's configuration turns continuation off",
	ObstacleUnrecognized: "the engine is not recognized as vLLM, SGLang or llama.cpp; " +
		"set the pool's continuation to probed if the server continues a final assistant message",
	ObstaclePromptRejected: "the server gives no text for the probe's chat request; " +
		"set the pool's continuation to prefill if the model has no chat template",
	ObstacleRejected:      "the server rejects continuations",
	ObstacleNewTurn:       "the server starts a new turn instead of continuing",
	ObstacleWrongChannel:  "the server continues text as reasoning, or reasoning as text",
	ObstaclePromptChanged: "the chat template changes the continued prompt",
	ObstacleReplyEnded:    "the server ends the reply after the prefix",
	ObstaclePrefixIgnored: "neither the continued text nor the prompt's size shows the prefix",
	ObstacleNoReasoningParser: "the chat template rewrites reasoning that is sent as text; " +
		"enable the engine's reasoning parser",
	ObstacleMandatoryReasoning: "every reply starts with reasoning, which the server does not continue",
	ObstacleSamplerState:       "a cut would restart the server's default seed or adaptive sampler; remove that default",
	ObstacleNoGeneration:       "the pool's type is embedding or rerank",
	ObstacleNoReasoning:        "the probe's reply has no reasoning",
	ObstacleUnprovenLabel: "the source's revision label was given to another process at that address; " +
		"if the label is right, unlist the server and list it again",
}

// CostWithoutCuts is a clause for a log or a status about a profile that does not continue text.
const CostWithoutCuts = "long replies keep their slots while short ones wait, and a stream fails with its server"

// Explain returns a clause for a log or a status, with the remedy if there is one.
func (obstacle Obstacle) Explain() string {
	if explanation, exists := explanations[obstacle]; exists {
		return explanation
	}
	return string(obstacle) // A later release has stored it.
}
