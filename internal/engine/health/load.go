package health

import (
	"bytes"
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/tidwall/gjson"
)

// LoadSource is the path at which an engine reports its load.
type LoadSource string

const (
	sourceSGLang LoadSource = "/v1/loads?include=core"
	sourceVLLM   LoadSource = "/metrics"
)

// Load is the size and use of a server's KV cache in tokens, summed over its data-parallel ranks.
type Load struct {
	TokenCapacity, UsedTokenCount int
	Source                        LoadSource
}

// FetchLoad reads the load at source, or at each engine's path if source is empty.
// It returns the zero Load for a server that reports none, such as llama.cpp.
func (checker *Checker) FetchLoad(ctx context.Context, server string, source LoadSource) Load {
	for _, engine := range []struct {
		source LoadSource
		parse  func([]byte) Load
	}{{sourceSGLang, parseSGLangLoad}, {sourceVLLM, parseVLLMLoad}} {
		if source != "" && source != engine.source {
			continue
		}
		status, body, err := checker.fetchPath(ctx, server, string(engine.source))
		if err != nil {
			break
		}
		if load := engine.parse(body); status == http.StatusOK && load.TokenCapacity > 0 {
			load.Source, load.UsedTokenCount = engine.source, min(max(0, load.UsedTokenCount), load.TokenCapacity)
			return load
		}
	}
	return Load{}
}

func parseSGLangLoad(body []byte) (load Load) {
	for _, rank := range gjson.GetBytes(body, "loads").Array() {
		load.TokenCapacity += int(rank.Get("max_total_num_tokens").Int())
		load.UsedTokenCount += int(rank.Get("num_used_tokens").Int())
	}
	return load
}

// FetchGeneratedTokenCount reads vLLM's count of all output tokens, which grows with each step. It returns false without one.
func (checker *Checker) FetchGeneratedTokenCount(ctx context.Context, server string) (count int64, isKnown bool) {
	const name = "vllm:generation_tokens_total"
	status, body, err := checker.fetchPath(ctx, server, string(sourceVLLM))
	if err != nil || status != http.StatusOK {
		return 0, false
	}
	ranks := parseMetrics(body, name)[name].GetMetric()
	for _, rank := range ranks {
		count += int64(rank.GetUntyped().GetValue())
	}
	return count, len(ranks) > 0
}

// parseMetrics returns the named families as untyped, or none if one of their samples is malformed.
func parseMetrics(body []byte, names ...string) map[string]*dto.MetricFamily {
	var samples []byte // Parsing the hundreds of other lines would cost more than the request.
	for line := range bytes.Lines(body) {
		if slices.ContainsFunc(names, func(name string) bool { return bytes.HasPrefix(line, []byte(name)) }) {
			samples = append(samples, line...)
		}
	}
	parser := expfmt.NewTextParser(model.LegacyValidation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(samples))
	if err != nil {
		return nil
	}
	return families
}

func parseVLLMLoad(body []byte) Load {
	const configName, usageName = "vllm:cache_config_info", "vllm:kv_cache_usage_perc"
	families := parseMetrics(body, configName, usageName)
	configs, usages := families[configName].GetMetric(), families[usageName].GetMetric()
	if len(configs) == 0 || len(usages) == 0 {
		return Load{}
	}
	// kv_cache_size_tokens is per rank and also right for hybrid models. Older versions have only the blocks of all ranks.
	capacity := cmp.Or(
		parseLabel(configs[0], "kv_cache_size_tokens")*len(configs),
		parseLabel(configs[0], "num_gpu_blocks")*parseLabel(configs[0], "block_size"),
	)
	usedFraction := 0.0
	for _, usage := range usages {
		usedFraction += usage.GetUntyped().GetValue() / float64(len(usages))
	}
	return Load{TokenCapacity: capacity, UsedTokenCount: int(usedFraction * float64(capacity))}
}

// parseLabel returns 0 if the label is missing or no integer, such as "None".
func parseLabel(metric *dto.Metric, name string) int {
	for _, label := range metric.GetLabel() {
		if value, err := strconv.Atoi(label.GetValue()); label.GetName() == name && err == nil {
			return value
		}
	}
	return 0
}
