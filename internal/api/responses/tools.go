package responses

import (
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

// Chat servers know only functions. A tool in a namespace becomes the function NAMESPACE__NAME, and a
// custom tool a function with one string parameter. The renderer reverses both from the echoed tools.
const (
	namespaceSeparator = "__"
	customInputField   = "input"
	customParameters   = `,"parameters":{"type":"object","properties":{"input":{"type":"string"}},"required":["input"]}`
	toolAdvice         = "Only tools of type 'function', 'custom' and 'namespace' are supported."
)

// toolAlias is the client's view of a function that the server was offered.
type toolAlias struct {
	namespace, name string
	isCustom        bool
}

func buildFunctionName(namespace, name string) string {
	if namespace == "" {
		return name
	}
	return namespace + namespaceSeparator + name
}

// readToolAliases maps function names to the tools, of a validated array, that are not plain functions.
func readToolAliases(tools gjson.Result) map[string]toolAlias {
	aliases := map[string]toolAlias{}
	addAlias := func(namespace string, tool gjson.Result) {
		alias := toolAlias{namespace: namespace, name: tool.Get("name").Str, isCustom: tool.Get("type").Str == "custom"}
		if alias.isCustom || namespace != "" {
			aliases[buildFunctionName(namespace, alias.name)] = alias
		}
	}
	for _, tool := range tools.ForEach {
		if tool.Get("type").Str != "namespace" {
			addAlias("", tool)
			continue
		}
		namespace := tool.Get("name").Str
		for _, member := range tool.Get("tools").ForEach {
			addAlias(namespace, member)
		}
	}
	return aliases
}

// extractCustomInput returns the arguments themselves if the model did not follow the schema.
func extractCustomInput(arguments []byte) []byte {
	if input := gjson.GetBytes(arguments, customInputField); input.Type == gjson.String {
		return []byte(input.Str)
	}
	return arguments
}

// readFunctionName returns the function name of a call or a tool choice, as a JSON string.
func (translator *translator) readFunctionName(object openai.Field) string {
	name := object.GetMember("name")
	translator.RequireRawString(name)
	return jsonwrite.QuoteCompact(buildFunctionName(object.Get("namespace").Str, name.Str))
}

func (translator *translator) translateTools(tools openai.Field) { translator.addTools(tools, false) }

// addTools omits the inherited functions that are already defined.
func (translator *translator) addTools(tools openai.Field, isInherited bool) {
	isAliased := translator.isAliasedByName
	addTool := func(namespace, namespaceDescription string, tool openai.Field) {
		name, toolType := tool.GetMember("name"), tool.GetMember("type")
		if translator.CheckObject(tool); toolType.Str != "function" && toolType.Str != "custom" {
			translator.RequireRawString(toolType)
			translator.RejectUnsupported(toolType, toolAdvice)
		}
		translator.RequireRawString(name)
		functionName, isAlias := buildFunctionName(namespace, name.Str), namespace != "" || toolType.Str == "custom"
		wasAliased, isDuplicate := isAliased[functionName]
		if isDuplicate && isInherited {
			return
		}
		translator.Check(name, !isDuplicate || !isAlias && !wasAliased, "a name that differs from those of the other tools")
		isAliased[functionName] = isAlias
		translator.AddTool(jsonwrite.QuoteCompact(functionName), describeTool(namespaceDescription, tool),
			formatToolParameters(tool))
	}
	translator.VisitElements(tools, func(tool openai.Field) {
		toolType := tool.GetMember("type")
		if strings.HasPrefix(toolType.Str, "web_search") && translator.isCodex {
			return
		}
		defer func(previousCount int) {
			if !isInherited || len(isAliased) > previousCount {
				translator.echoedTools = jsonwrite.AppendItem(translator.echoedTools, tool.Raw)
				translator.echoedToolCount++
			}
		}(len(isAliased))
		if toolType.Str != "namespace" {
			addTool("", "", tool)
			return
		}
		namespace := tool.GetMember("name")
		translator.Check(namespace, namespace.Str != "", "a non-empty string")
		description := tool.Get("description").Str // It is sent once, with the first tool.
		translator.VisitElements(tool.GetMember("tools"), func(member openai.Field) {
			addTool(namespace.Str, description, member)
			description = ""
		})
	})
}

// finishTools adds the additional tools of the previous response that the request does not define again.
func (translator *translator) finishTools() {
	if translator.inheritedTools != "" {
		translator.addTools(openai.Field{Result: gjson.Parse(translator.inheritedTools), Name: "previous_response_id"}, true)
	}
}

// isCodexRequest reports whether Codex has sent the request. It offers web_search to every provider, although its user
// has not asked for that, and works without the tool. Its releases without client_metadata switch live access off,
// store nothing, and name their session in prompt_cache_key.
func isCodexRequest(parameters *openai.Object) bool {
	for key := range parameters.GetMember("client_metadata").ForEach {
		if strings.HasPrefix(key.Str, "x-codex-") {
			return true
		}
	}
	tools := parameters.GetMember("tools")
	return tools.Get(`#(type=="web_search").external_web_access`).Type == gjson.False &&
		tools.Get(`#(type=="function")`).Exists() && parameters.GetMember("store").Type == gjson.False &&
		parameters.GetMember("prompt_cache_key").Str != ""
}

// describeTool includes a custom tool's grammar, which a chat server cannot enforce on one argument.
func describeTool(namespaceDescription string, tool openai.Field) string {
	description := tool.GetMember("description")
	grammar := tool.Get("format.definition").Str
	if namespaceDescription == "" && grammar == "" {
		return translation.FormatMember("description", description)
	}
	text := namespaceDescription + "\n\n" + description.Str
	if grammar != "" {
		text += "\n\nThe input must match this " + tool.Get("format.syntax").Str + " grammar:\n" + grammar
	}
	return `,"description":` + jsonwrite.QuoteCompact(strings.Trim(text, "\n"))
}

func formatToolParameters(tool openai.Field) string {
	if tool.Get("type").Str == "custom" {
		return customParameters
	}
	return translation.FormatMember("parameters", tool.GetMember("parameters")) + translation.FormatMember("strict",
		tool.GetMember("strict"))
}

func (translator *translator) translateToolChoice(choice openai.Field) {
	switch choiceType := choice.GetMember("type"); {
	case choice.Str == "auto": // It is the default, and some engines refuse it without tools.
	case choice.Type == gjson.String:
		translator.CopyParameter("tool_choice", choice)
	case choiceType.Str == "function" || choiceType.Str == "custom":
		translator.ForceTool(translator.readFunctionName(choice))
	default:
		translator.CheckObject(choice)
		translator.RequireRawString(choiceType)
		translator.RejectUnsupported(choiceType, "Expected 'function' or 'custom'.")
	}
}
