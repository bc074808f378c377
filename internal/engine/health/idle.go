package health

import (
	"context"
	"net/http"
	"slices"

	"github.com/tidwall/gjson"
)

// IsIdle reports whether the server states that it has no running or waiting request. It returns false in doubt.
func (checker *Checker) IsIdle(ctx context.Context, server string) bool {
	for _, engine := range []struct {
		path string
		// parse returns, for each rank or slot that the body describes, whether it is idle.
		parse func([]byte) []bool
	}{
		{string(sourceSGLang), parseSGLangIdleness}, {string(sourceVLLM), parseVLLMIdleness},
		{checker.slotsPath, parseLlamaCppIdleness},
	} {
		status, body, err := checker.fetchPath(ctx, server, engine.path)
		if err != nil {
			break
		}
		if areIdle := engine.parse(body); status == http.StatusOK && len(areIdle) > 0 {
			return !slices.Contains(areIdle, false)
		}
	}
	return false
}

func parseSGLangIdleness(body []byte) (areIdle []bool) {
	for _, rank := range gjson.GetBytes(body, "loads").Array() {
		areIdle = append(areIdle, rank.Get("num_running_reqs").Raw == "0" && rank.Get("num_waiting_reqs").Raw == "0")
	}
	return areIdle
}

func parseVLLMIdleness(body []byte) (areIdle []bool) {
	const runningName, waitingName = "vllm:num_requests_running", "vllm:num_requests_waiting"
	families := parseMetrics(body, runningName, waitingName)
	for _, count := range slices.Concat(families[runningName].GetMetric(), families[waitingName].GetMetric()) {
		areIdle = append(areIdle, families[runningName] != nil && count.GetUntyped().GetValue() == 0)
	}
	return areIdle
}

func parseLlamaCppIdleness(body []byte) (areIdle []bool) {
	for _, isProcessing := range gjson.GetBytes(body, "#.is_processing").Array() {
		areIdle = append(areIdle, isProcessing.Type == gjson.False)
	}
	return areIdle
}
