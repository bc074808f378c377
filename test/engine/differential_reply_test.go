//go:build external

package engine

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	// logprobTolerance allows for the rounding of a token that is computed as part of a prompt or from a cache.
	logprobTolerance = 0.05
	// estimateTolerance bounds the error of a count that the gateway marks as estimated.
	estimateTolerance = 3
)

var (
	// variablePattern matches the paths whose values differ between two direct calls. They must only be present.
	variablePattern = regexp.MustCompile(`^(id|created)$|tool_calls\.\d+\.id$|timings\.|prompt_progress\.|meta_info\.`)
	// cachePattern matches the paths that an engine omits unless the prompt was in its cache.
	cachePattern = regexp.MustCompile(`cached_tokens`)
	// addedPattern matches what the gateway may add: the stop string that it has matched, and the marks of estimates.
	addedPattern = regexp.MustCompile(`^choices\.\d+\.stop_reason$|^usage\.estimated\.`)
	// trailerPattern matches the description of the server in its last chunk, which an interrupted generation lacks.
	trailerPattern = regexp.MustCompile(`^system_fingerprint$|^timings\.`)
	// fragmentPattern matches the strings that a stream sends in parts.
	fragmentPattern = regexp.MustCompile(`\.(text|content|reasoning|reasoning_content|arguments)$`)
)

// flatReply is a response, or the merged events of a stream, as a map from paths to scalars. It has no null or empty
// value. It shares no code with the gateway's merging.
type flatReply struct {
	status int
	values map[string]gjson.Result
	// failure is the error object of the response or of the last event.
	failure gjson.Result
	// lengths holds the number of elements that each array has received.
	lengths map[string]int
	// runningUsages holds the usage of each event with output.
	runningUsages []gjson.Result
}

func parseFlatReply(status int, body string) *flatReply {
	reply := &flatReply{status: status, values: map[string]gjson.Result{}, lengths: map[string]int{}}
	if gjson.Valid(body) {
		reply.addObject(gjson.Parse(body))
		return reply
	}
	for line := range strings.Lines(body) {
		if data, isData := strings.CutPrefix(line, "data: "); isData && gjson.Valid(data) {
			event := gjson.Parse(data)
			reply.addObject(event)
			output := event.Get("choices.0.[text,delta.content,delta.reasoning,delta.reasoning_content]").Array()
			if slices.ContainsFunc(output, func(value gjson.Result) bool { return value.Str != "" }) {
				reply.runningUsages = append(reply.runningUsages, event.Get("usage"))
			}
		}
	}
	return reply
}

func (reply *flatReply) addObject(object gjson.Result) {
	switch {
	case object.Get("error").Exists():
		reply.failure = object.Get("error")
	case object.Get("object").Str == "error":
		reply.failure = object
	default:
		for key, value := range object.ForEach {
			reply.addValue(key.Str, value)
		}
	}
}

func (reply *flatReply) addValue(path string, value gjson.Result) {
	switch {
	case value.IsObject():
		for key, member := range value.ForEach {
			reply.addValue(path+"."+key.Str, member)
		}
	case value.IsArray():
		for _, element := range value.ForEach {
			index := strconv.Itoa(reply.lengths[path])
			if path == "choices" || strings.HasSuffix(path, ".tool_calls") {
				index = cmp.Or(element.Get("index").Raw, index)
			}
			reply.lengths[path]++
			reply.addValue(path+"."+index, element)
		}
	case value.Type == gjson.Null, value.Raw == `""`, strings.HasSuffix(path, ".index"):
	case value.Type == gjson.String && fragmentPattern.MatchString(path):
		reply.values[path] = gjson.Result{Type: gjson.String, Str: reply.values[path].Str + value.Str}
	default:
		reply.values[path] = value
	}
}

func (reply *flatReply) hasFailed() bool { return reply.status >= 400 || reply.failure.Exists() }

// isEstimated reports whether the reply marks the count at path, or a part of it, as estimated.
func (reply *flatReply) isEstimated(path string) bool {
	for markPath, name := range reply.values {
		isSum := path == "usage.total_tokens" && name.Str != "reasoning_tokens" && name.Str != "cached_tokens" ||
			path == "metadata.weight_versions.0.end" && name.Str == "completion_tokens"
		if strings.HasPrefix(markPath, "usage.estimated.") && (isSum || strings.HasSuffix(path, "."+name.Str)) {
			return true
		}
	}
	return false
}

// listDifferences describes each value that the gateway's reply lacks, changes or adds, apart from those that
// docs/api.md lists. mayBeInterrupted is set if a cut or a stop string can end the generation before its last chunk.
func listDifferences(direct, relayed *flatReply, mayBeInterrupted bool) (differences []string) {
	paths := maps.Clone(direct.values)
	maps.Copy(paths, relayed.values)
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		expected, isExpected := direct.values[path]
		actual, isPresent := relayed.values[path]
		deviation := math.Inf(1)
		if expected.Type == gjson.Number && actual.Type == gjson.Number {
			deviation = math.Abs(expected.Num - actual.Num)
		}
		switch {
		case cachePattern.MatchString(path), !isExpected && addedPattern.MatchString(path):
		case !isPresent && mayBeInterrupted && trailerPattern.MatchString(path):
		case isExpected && isPresent && (variablePattern.MatchString(path) || expected.Value() == actual.Value()):
		case strings.Contains(path, "prob") && deviation < logprobTolerance:
		case deviation <= estimateTolerance && relayed.isEstimated(path):
		default:
			differences = append(differences,
				fmt.Sprintf("%s: expected %#v, actual %#v", path, expected.Value(), actual.Value()))
		}
	}
	return append(differences, listUsageDifferences(direct, relayed)...)
}

// listUsageDifferences checks the running usage of a stream, whose events may be divided differently.
func listUsageDifferences(direct, relayed *flatReply) (differences []string) {
	isExpected := len(direct.runningUsages) > 0 && direct.runningUsages[0].IsObject()
	var previousCount int64
	for index, usage := range relayed.runningUsages {
		count := usage.Get("completion_tokens").Int()
		if usage.IsObject() != isExpected || isExpected && (count < max(1, previousCount) ||
			count > direct.values["usage.completion_tokens"].Int() ||
			usage.Get("prompt_tokens").Int() != direct.values["usage.prompt_tokens"].Int()) {
			return []string{fmt.Sprintf("usage of event %d after %d tokens: actual %q", index, previousCount, usage.Raw)}
		}
		previousCount = count
	}
	return nil
}
