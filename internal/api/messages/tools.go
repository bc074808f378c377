package messages

import (
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
)

const toolAdvice = "Only client tools, with an input_schema, are supported."

// toolSet holds the tools that a request defines, and the changes that its conversation makes to them. A chat request
// has one list of tools, so the model gets the list as it stands after the last message.
type toolSet struct {
	definitions []openai.Field
	// isOfferedByName overrides defer_loading.
	isOfferedByName map[string]bool
	// isEager is set if an offered tool has eager_input_streaming.
	isEager bool
}

func (tools *toolSet) setOffered(name string, isOffered bool) {
	if tools.isOfferedByName == nil {
		tools.isOfferedByName = map[string]bool{}
	}
	tools.isOfferedByName[name] = isOffered
}

func (translator *translator) defineTool(tool openai.Field) {
	translator.CheckObject(tool)
	if toolType := tool.GetMember("type"); toolType.IsSet() && toolType.Str != "custom" {
		translator.RejectUnsupported(toolType, toolAdvice)
	}
	translator.RequireRawString(tool.GetMember("name"))
	translator.CheckObject(tool.GetMember("input_schema"))
	translator.tools.definitions = append(translator.tools.definitions, tool)
}

// translateToolChange applies a tool_addition or tool_removal block.
func (translator *translator) translateToolChange(block openai.Field, isAddition bool) {
	tool := block.GetMember("tool")
	translator.CheckObject(tool)
	switch toolType := tool.GetMember("type"); {
	case toolType.Str == "tool_reference":
		translator.RequireRawString(tool.GetMember("name"))
		translator.tools.setOffered(tool.Get("name").Str, isAddition)
	case toolType.Str == "tool_definition" && isAddition:
		translator.defineTool(tool.GetMember("definition"))
		translator.tools.setOffered(tool.Get("definition.name").Str, true)
	default:
		translator.RequireRawString(toolType)
		translator.RejectUnsupported(toolType, toolAdvice)
	}
}

// offerTools follows the messages. A later definition of a name replaces the earlier ones.
func (translator *translator) offerTools() {
	tools := &translator.tools
	if choice := translator.parameters.GetMember("tool_choice"); choice.Get("type").Str == "tool" {
		tools.setOffered(choice.Get("name").Str, true)
	}
	lastIndexByName := make(map[string]int, len(tools.definitions))
	for index, tool := range tools.definitions {
		lastIndexByName[tool.Get("name").Str] = index
	}
	for index, tool := range tools.definitions {
		name := tool.Get("name")
		isOffered, isChanged := tools.isOfferedByName[name.Str]
		if isDeferred := translator.GetBool(tool.GetMember("defer_loading")); !isChanged {
			isOffered = !isDeferred
		}
		if description := translator.describeTool(tool); isOffered && lastIndexByName[name.Str] == index {
			tools.isEager = translator.GetBool(tool.GetMember("eager_input_streaming")) || tools.isEager
			translator.AddTool(name.Raw, description,
				translation.FormatMember("parameters", tool.GetMember("input_schema")),
				translation.FormatMember("strict", tool.GetMember("strict")))
		}
	}
}

// describeTool includes input_examples, for which a chat function has no field.
func (translator *translator) describeTool(tool openai.Field) string {
	description, examples := tool.GetMember("description"), tool.GetMember("input_examples")
	translator.Check(examples, !examples.IsSet() || examples.IsArray(), "an array of objects")
	if !examples.Get("0").Exists() {
		return translation.FormatMember("description", description)
	}
	text := description.Str + "\n\nExample inputs: " + examples.Raw
	return `,"description":` + jsonwrite.QuoteCompact(strings.TrimLeft(text, "\n"))
}

func (translator *translator) translateToolChoice(choice openai.Field) {
	translator.CheckObject(choice)
	switch choiceType := choice.GetMember("type"); choiceType.Str {
	case "auto": // It is the default, and some engines refuse it without tools.
	case "any":
		translator.AddParameter("tool_choice", `"required"`)
	case "none":
		translator.AddParameter("tool_choice", `"none"`)
	case "tool":
		translator.ForceTool(translator.RequireRawString(choice.GetMember("name")))
	default:
		translator.Check(choiceType, false, "'auto', 'any', 'tool' or 'none'")
	}
	if choice.Get("disable_parallel_tool_use").Type == gjson.True {
		translator.AddParameter("parallel_tool_calls", "false")
	}
}
