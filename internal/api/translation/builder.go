// Package translation holds what the protocols on top of chat completions share: a builder
// of the chat request, and a reader that splits the chat output into deltas. It performs no I/O.
package translation

import (
	"cmp"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	// systemSeparator joins system texts, and the tags enclose a later one. They are in escaped form.
	systemSeparator                    = `\n\n`
	systemOpeningTag, systemClosingTag = systemTag + `\n`, `\n</system>`
)

// Builder assembles a chat request. It copies the client's values without decoding
// them: a parameter named raw is JSON text.
type Builder struct {
	openai.Validator
	// InputSize is the size of everything that the request is built from. It bounds the request's size.
	InputSize int
	// parameters, messages and tools are bare lists.
	parameters, messages, tools []byte
	// systemText is escaped and has no quotes.
	systemText []byte
	turn       assistantTurn
	// userContent is the next user message. It waits for the tool results, which must directly follow their calls.
	userContent Content
	escaper     tagEscaper
	// endsWithSystemText is set if the last addition to userContent was a system text.
	endsWithSystemText bool
}

// assistantTurn collects what forms one assistant message.
type assistantTurn struct {
	content Content
	// reasoning is escaped and has no quotes, and toolCalls is a bare list.
	reasoning, toolCalls []byte
}

func (turn *assistantTurn) isEmpty() bool { return turn.content.IsEmpty() && len(turn.toolCalls) == 0 }

// AddParameter adds a top-level field.
func (builder *Builder) AddParameter(name string, raw ...string) {
	builder.parameters = jsonwrite.AppendKey(builder.parameters, jsonwrite.QuoteCompact(name))
	builder.parameters = jsonwrite.AppendRaw(builder.parameters, raw...)
}

// CopyParameter adds value under name, unless it is absent.
func (builder *Builder) CopyParameter(name string, value openai.Field) {
	if value.IsSet() {
		builder.AddParameter(name, value.Raw)
	}
}

// FormatMember returns a comma and a field, or nothing if value is absent.
func FormatMember(name string, value openai.Field) string {
	if !value.IsSet() {
		return ""
	}
	return `,"` + name + `":` + value.Raw
}

// AddTool adds a function. rawMembers are its further fields, each after a comma.
func (builder *Builder) AddTool(rawName string, rawMembers ...string) {
	builder.tools = jsonwrite.AppendItem(builder.tools, `{"type":"function","function":{"name":`, rawName)
	builder.tools = append(jsonwrite.AppendRaw(builder.tools, rawMembers...), "}}"...)
}

// ForceTool makes the reply call the given function.
func (builder *Builder) ForceTool(rawName string) {
	builder.AddParameter("tool_choice", `{"type":"function","function":{"name":`, rawName, "}}")
}

// AddSchemaFormat constrains the reply to the schema of format, an object with a schema and optionally a name, a description and strict.
func (builder *Builder) AddSchemaFormat(format openai.Field) {
	schema := format.GetMember("schema")
	builder.CheckObject(schema)
	builder.AddParameter("response_format", `{"type":"json_schema","json_schema":{"name":`, cmp.Or(format.Get("name").Raw, `"output"`),
		FormatMember("description", format.GetMember("description")), FormatMember("schema", schema),
		FormatMember("strict", format.GetMember("strict")), "}}")
}

// AddSystemText extends the one leading system message. Once the conversation has begun, that would change the start
// of the prompt and lose the server's prefix cache. The text then stays at its index, as part of a user message,
// because many chat templates refuse a later system message.
func (builder *Builder) AddSystemText(raw string) {
	switch text := removeQuotes(raw); {
	case text == "":
	case len(builder.messages) > 0 || !builder.userContent.IsEmpty() || !builder.turn.isEmpty():
		builder.GetUserContent().addUnescapedText(`"` + systemOpeningTag + text + systemClosingTag + `"`)
		builder.endsWithSystemText = true
	case len(builder.systemText) > 0:
		builder.systemText = append(append(builder.systemText, systemSeparator...), text...)
	default:
		builder.systemText = append(builder.systemText, text...)
	}
}

// GetSystemTextSize returns the size of the system text so far, for use with AddHistory.
func (builder *Builder) GetSystemTextSize() int { return len(builder.systemText) }

// AddHistory adds the messages of a chat request that a Builder built, without the first omittedSize bytes of its system text.
func (builder *Builder) AddHistory(chatBody []byte, omittedSize int) {
	builder.EndTurn()
	for _, message := range openai.ParseBody(chatBody).GetMember("messages").ForEach {
		if message.Get("role").Str != "system" {
			builder.messages = builder.startMessage(message.Raw)
			continue
		}
		text := removeQuotes(message.Get("content").Raw)
		if omittedSize > 0 {
			text = text[min(omittedSize+len(systemSeparator), len(text)):]
		}
		builder.AddSystemText(`"` + text + `"`)
	}
}

// GetUserContent ends the assistant's turn, and returns the content of the user message that follows it.
func (builder *Builder) GetUserContent() *Content {
	builder.EndTurn()
	builder.userContent.escaper = &builder.escaper
	return &builder.userContent
}

// BeginUserMessage is like GetUserContent, but starts another message. A preceding system text joins that message,
// because some templates require the roles to alternate.
func (builder *Builder) BeginUserMessage() *Content {
	if !builder.endsWithSystemText {
		builder.endUserMessage()
	}
	builder.endsWithSystemText = false
	return builder.GetUserContent()
}

// startMessage returns messages with the first fragments of another one. It allocates the whole list at once.
func (builder *Builder) startMessage(fragments ...string) []byte {
	if builder.messages == nil {
		builder.messages = make([]byte, 0, builder.InputSize+builder.InputSize/8)
	}
	return jsonwrite.AppendItem(builder.messages, fragments...)
}

func (builder *Builder) endUserMessage() {
	if !builder.userContent.IsEmpty() {
		builder.messages = builder.startMessage(`{"role":"user","content":`)
		builder.messages = append(builder.userContent.appendJSON(builder.messages), '}')
	}
	builder.userContent, builder.endsWithSystemText, builder.escaper.previousSuffix = Content{}, false, ""
}

// AddToolResult adds a tool message.
func (builder *Builder) AddToolResult(rawCallID string, content Content) {
	builder.EndTurn()
	builder.messages = builder.startMessage(`{"role":"tool","tool_call_id":`, rawCallID, `,"content":`)
	builder.messages = append(content.appendJSON(builder.messages), '}')
}

// GetTurnContent returns the content of the current assistant message.
func (builder *Builder) GetTurnContent() *Content { return &builder.turn.content }

// HasTurnToolCalls reports whether the current assistant message calls a tool.
func (builder *Builder) HasTurnToolCalls() bool { return len(builder.turn.toolCalls) > 0 }

// AddReasoning extends the reasoning of the current assistant message.
func (builder *Builder) AddReasoning(raw string) {
	builder.turn.reasoning = append(builder.turn.reasoning, removeQuotes(raw)...)
}

// AddToolCall adds a call to the current assistant message. rawArguments is a JSON string.
func (builder *Builder) AddToolCall(rawCallID, rawName, rawArguments string) {
	builder.turn.toolCalls = jsonwrite.AppendItem(builder.turn.toolCalls,
		`{"id":`, rawCallID, `,"type":"function","function":{"name":`, rawName, `,"arguments":`, rawArguments, "}}")
}

// EndTurn completes the current assistant message. Reasoning that led to no content or call is dropped.
func (builder *Builder) EndTurn() {
	turn := builder.turn
	builder.turn = assistantTurn{reasoning: turn.reasoning[:0], toolCalls: turn.toolCalls[:0]}
	if turn.isEmpty() {
		return
	}
	builder.endUserMessage()
	data := builder.startMessage(`{"role":"assistant"`)
	if !turn.content.IsEmpty() {
		data = turn.content.appendJSON(jsonwrite.AppendKey(data, `"content"`))
	}
	if len(turn.reasoning) > 0 {
		data = append(append(jsonwrite.AppendItem(data, `"reasoning_content":"`), turn.reasoning...), '"')
	}
	if len(turn.toolCalls) > 0 {
		data = append(append(jsonwrite.AppendItem(data, `"tool_calls":[`), turn.toolCalls...), ']')
	}
	data = append(data, '}')
	builder.messages = data
}

// GetMessageSize returns the size of all messages so far, in bytes.
func (builder *Builder) GetMessageSize() int {
	turn := &builder.turn
	return len(builder.systemText) + len(builder.messages) + builder.userContent.getSize() +
		turn.content.getSize() + len(turn.reasoning) + len(turn.toolCalls)
}

// Build returns the chat request, or the first error. Errors are of type *openai.Error.
func (builder *Builder) Build() (*openai.Request, error) {
	builder.EndTurn()
	builder.endUserMessage()
	if err := builder.GetError(); err != nil {
		return nil, err
	}
	const punctuationBytes = 64
	body := make([]byte, 0, builder.getSize()+punctuationBytes)
	body = jsonwrite.AppendList(append(body, '{'), builder.parameters)
	if len(builder.tools) > 0 { // Some engines refuse an empty array.
		body = append(append(jsonwrite.AppendItem(body, `"tools":[`), builder.tools...), ']')
	}
	body = jsonwrite.AppendItem(body, `"messages":[`)
	if len(builder.systemText) > 0 {
		body = append(append(append(body, `{"role":"system","content":"`...), builder.systemText...), `"}`...)
	}
	return openai.ParseRequest(request.Endpoint_CHAT, append(jsonwrite.AppendList(body, builder.messages), "]}"...))
}

// VisitContent calls visitText for string content, and visitPart for each object of an array.
func (builder *Builder) VisitContent(content openai.Field, visitText func(raw string), visitPart func(openai.Field)) {
	if content.Type == gjson.String {
		visitText(content.Raw)
	} else if builder.Check(content, content.IsArray(), "a string or an array of objects") {
		builder.VisitElements(content, func(part openai.Field) {
			if builder.CheckObject(part) {
				visitPart(part)
			}
		})
	}
}

func removeQuotes(raw string) string { return raw[1 : len(raw)-1] }
