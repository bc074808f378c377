package simserver

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
)

const (
	// reportedTokensPerSlot is the capacity per slot that a server without Options.KVTokenCount reports.
	reportedTokensPerSlot = 1 << 20
	vllmBlockTokenCount   = 16
)

// serverLoad is what the engines' load endpoints report. An attempt that waits for KV memory counts as waiting.
type serverLoad struct {
	kvUsage
	runningCount, capacity int
}

func (load serverLoad) getUsedShare() float64 {
	return float64(load.usedTokenCount) / float64(load.capacity)
}

func (s *Server) registerEngineRoutes() {
	switch s.options.Quirks.Engine {
	case EngineVLLM:
		s.router.HandleFunc("GET /metrics", s.serveLoad("text/plain; version=0.0.4", s.formatVLLMMetrics))
		s.router.HandleFunc("POST /tokenize", s.handleTokenize)
	case EngineSGLang:
		s.router.HandleFunc("GET /ready", s.handleHealth)
		s.router.HandleFunc("GET /v1/loads", s.requireAPIKey(s.serveLoad("application/json", s.formatSGLangLoads)))
	case EngineLlamaCpp:
		s.router.HandleFunc("GET /slots", s.requireAPIKey(s.serveLoad("application/json", s.formatLlamaCppSlots)))
	}
}

func (s *Server) serveLoad(contentType string, formatLoad func(serverLoad) string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		s.abortIfDown()
		status := s.GetStatus()
		load := serverLoad{kvUsage: s.kvCache.getUsage(), capacity: cmp.Or(s.options.KVTokenCount, status.SlotCount*reportedTokensPerSlot)}
		load.runningCount = max(0, status.RunningCount-load.waitingCount)
		load.waitingCount += status.QueuedCount
		writer.Header().Set("Content-Type", contentType)
		fmt.Fprint(writer, formatLoad(load))
	}
}

func (s *Server) formatVLLMMetrics(load serverLoad) string {
	var text strings.Builder
	appendMetric := func(name, metricType, labels string, value float64) {
		fmt.Fprintf(&text, "# TYPE vllm:%[1]s %[2]s\nvllm:%[1]s{%[3]s} %[4]g\n", name, metricType, labels, value)
	}
	labels := `engine="0",model_name=` + string(s.modelJSON)
	appendMetric("num_requests_running", "gauge", labels, float64(load.runningCount))
	appendMetric("num_requests_waiting", "gauge", labels, float64(load.waitingCount))
	appendMetric("kv_cache_usage_perc", "gauge", labels, load.getUsedShare())
	appendMetric("num_preemptions_total", "counter", labels, float64(load.evictionCount))
	appendMetric("generation_tokens_total", "counter", labels, float64(s.generatedTokenCount.Load()))
	appendMetric("cache_config_info", "gauge",
		fmt.Sprintf(`block_size="%d",engine="0",num_gpu_blocks="%d"`, vllmBlockTokenCount, load.capacity/vllmBlockTokenCount), 1)
	return text.String()
}

func (s *Server) formatSGLangLoads(load serverLoad) string {
	return fmt.Sprintf(`{"loads":[{"dp_rank":0,"num_running_reqs":%d,"num_waiting_reqs":%d,"num_used_tokens":%d,`+
		`"max_total_num_tokens":%d,"max_running_requests":%d,"token_usage":%g}]}`,
		load.runningCount, load.waitingCount, load.usedTokenCount, load.capacity, s.options.SlotCount, load.getUsedShare())
}

// formatLlamaCppSlots reports one KV buffer that all slots share, and no KV use, which llama.cpp does not export.
func (s *Server) formatLlamaCppSlots(load serverLoad) string {
	slots := make([]string, s.options.SlotCount)
	for index := range slots {
		slots[index] = fmt.Sprintf(`{"id":%d,"n_ctx":%d,"is_processing":%t}`, index, load.capacity, index < load.runningCount)
	}
	return "[" + strings.Join(slots, ",") + "]"
}
