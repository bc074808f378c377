package kubernetes

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func readText(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return string(content)
}

func expectLine(t *testing.T, text, expected string) {
	t.Helper()
	if !strings.Contains(text, expected+"\n") {
		t.Errorf("expected a line that ends with %q", expected)
	}
}

// test/engine shows on a real vLLM that a model with Qwen3's chat template is preempted with these parsers.
func TestServerExampleHasTheParsersWithWhichVLLMPreempts(t *testing.T) {
	example := readText(t, "../../deploy/examples/vllm.yaml")
	testutil.ExpectEqual(t, "the model is a Qwen3", true, strings.Contains(example, "serve, Qwen/Qwen3-"))
	parsers := regexp.MustCompile(`(--[a-z-]+-parser) "\$\{\w+:-(\w+)\}"`).
		FindAllStringSubmatch(readText(t, "../engine/vllm/start.sh"), -1)
	testutil.ExpectEqual(t, "parsers in the test's script", 2, len(parsers))
	for _, parser := range parsers {
		expectLine(t, example, "- "+parser[1]+"="+parser[2])
	}
	expectLine(t, example, "- --enable-auto-tool-choice")
	expectLine(t, example, "- --enable-prompt-tokens-details")
}

func TestAutoscalerScalesTheServerExample(t *testing.T) {
	example := readText(t, "../../deploy/examples/vllm.yaml")
	autoscaler := readText(t, "../../deploy/monitoring/keda-scaledobject.yaml")
	expectLine(t, example, "kind: Deployment\nmetadata:\n  name: "+
		regexp.MustCompile(`scaleTargetRef:\s+name: (\S+)`).FindStringSubmatch(autoscaler)[1])
	expectLine(t, example, "- --served-model-name="+regexp.MustCompile(`model="([^"]+)"`).FindStringSubmatch(autoscaler)[1])
}

func TestApplicationExampleCallsItsProxy(t *testing.T) {
	example := readText(t, "../../deploy/examples/application.yaml")
	proxyURL := "http://" + regexp.MustCompile(`--listen=(\S+)`).FindStringSubmatch(example)[1]
	expectLine(t, example, `- {name: OPENAI_BASE_URL, value: "`+proxyURL+`/v1"}`)
	expectLine(t, example, `- {name: ANTHROPIC_BASE_URL, value: "`+proxyURL+`"}`)
}
