// Package prompttest generates the request bodies of growing conversations, for each client API and several kinds of text.
package prompttest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"unicode/utf8"

	"lengthwise/internal/base/jsonwrite"
)

// Style selects the text of a conversation and the size of its messages.
type Style string

const (
	// Prose has an escape sequence in about every 40 bytes, as source code has.
	Prose Style = "prose"
	// Quoted has an escape sequence in about every 4 bytes, like JSON in a string.
	Quoted Style = "quoted"
	// Chinese is UTF-8, and EscapedChinese the same text as Python's json module encodes it.
	Chinese        Style = "chinese"
	EscapedChinese Style = "escaped"
	// Tools is Prose in tool calls and results of about 400 bytes each. Legacy completions have plain Prose instead.
	Tools Style = "tools"
)

// Styles lists every Style, and Endpoints the paths after /v1/.
var (
	Styles    = []Style{Prose, Quoted, Chinese, EscapedChinese, Tools}
	Endpoints = []string{"chat/completions", "completions", "responses", "messages"}
)

// GetShortName returns a name for endpoint that has no slash.
func GetShortName(endpoint string) string { return strings.TrimSuffix(endpoint, "/completions") }

// getVocabularies returns the words of each Style, as JSON string content with a separator.
var getVocabularies = sync.OnceValue(func() map[Style][]string {
	random, vocabularies := rand.New(rand.NewPCG(1, 2)), map[Style][]string{}
	for index := range 4000 {
		var latin, chinese, escaped []byte
		for range 2 + random.IntN(7) {
			latin = append(latin, "eeettaaooiinnsshrdlcumwfgypbvk"[random.IntN(30)])
		}
		for range 1 + random.IntN(3) {
			character := 0x4e00 + random.Int32N(3000)
			chinese, escaped = utf8.AppendRune(chinese, character), fmt.Appendf(escaped, `\u%04x`, character)
		}
		separator := map[int]string{5: `\n`, 12: `\n`, 19: `\n`, 26: `\" `}[index%28]
		if separator == "" {
			separator = " "
		}
		for style, word := range map[Style]string{
			Prose: string(latin) + separator, Tools: string(latin) + separator, Quoted: `\"` + string(latin) + `\",`,
			Chinese: string(chinese) + strings.TrimSpace(separator), EscapedChinese: string(escaped) + strings.TrimSpace(separator),
		} {
			vocabularies[style] = append(vocabularies[style], word)
		}
	}
	return vocabularies
})

// Conversation is the history that a client sends again with each turn.
type Conversation struct {
	endpoint string
	style    Style
	random   *rand.Rand
	words    *rand.Zipf
	// history is a bare list of messages, or the content of a legacy prompt.
	history []byte
}

// NewConversation returns an empty conversation. Its text depends only on the arguments.
func NewConversation(endpoint string, style Style, seed uint64) *Conversation {
	random := rand.New(rand.NewPCG(seed, 0))
	words := rand.NewZipf(random, 1.1, 2, uint64(len(getVocabularies()[style])-1))
	return &Conversation{endpoint: endpoint, style: style, random: random, words: words}
}

// GetSize returns the size of the history in bytes.
func (conversation *Conversation) GetSize() int { return len(conversation.history) }

// Extend adds turns of about byteCount bytes in total.
func (conversation *Conversation) Extend(byteCount int) {
	const replyBytes, maxMessageBytes, toolTextBytes, minTurnBytes = 200, 1800, 300, 100
	for endSize := conversation.GetSize() + byteCount; endSize-conversation.GetSize() >= minTurnBytes; {
		messageBytes := min(endSize-conversation.GetSize(), maxMessageBytes)
		switch {
		case conversation.endpoint == "completions":
			conversation.history = append(conversation.history, conversation.generateText(messageBytes)...)
		case len(conversation.history) == 0:
			conversation.addMessage("user", messageBytes)
		case conversation.style == Tools:
			conversation.addToolTurn(toolTextBytes)
		default:
			conversation.addMessage("assistant", replyBytes)
			conversation.addMessage("user", messageBytes)
		}
	}
}

func (conversation *Conversation) generateText(byteCount int) (text []byte) {
	for vocabulary := getVocabularies()[conversation.style]; len(text) < byteCount; {
		text = append(text, vocabulary[conversation.words.Uint64()]...)
	}
	return text
}

func (conversation *Conversation) addMessage(role string, byteCount int) {
	conversation.history = fmt.Appendf(jsonwrite.AppendSeparator(conversation.history),
		`{"role":%q,"content":"%s"}`, role, conversation.generateText(byteCount))
}

func (conversation *Conversation) addToolTurn(textBytes int) {
	arguments := fmt.Sprintf(`{"path":"main.go","content":"%s"}`, conversation.generateText(textBytes))
	format := `{"role":"assistant","content":[{"type":"tool_use","id":"call_%[1]d","name":"write","input":%[2]s}]},` +
		`{"role":"user","content":[{"type":"tool_result","tool_use_id":"call_%[1]d","content":"%[3]s"}]}`
	switch conversation.endpoint {
	case "chat/completions":
		arguments, format = jsonwrite.Quote(arguments), `{"role":"assistant","tool_calls":[{"id":"call_%[1]d","type":"function",`+
			`"function":{"name":"write","arguments":%[2]s}}]},{"role":"tool","tool_call_id":"call_%[1]d","content":"%[3]s"}`
	case "responses":
		arguments, format = jsonwrite.Quote(arguments), `{"type":"function_call","call_id":"call_%[1]d","name":"write",`+
			`"arguments":%[2]s},{"type":"function_call_output","call_id":"call_%[1]d","output":"%[3]s"}`
	}
	conversation.history = fmt.Appendf(jsonwrite.AppendSeparator(conversation.history),
		format, conversation.random.Uint32(), arguments, conversation.generateText(textBytes))
}

// AppendBody appends a streaming request for the model sim.
func (conversation *Conversation) AppendBody(body []byte) []byte {
	opening, closing := `"max_tokens":64,"messages":[`, "]}"
	switch conversation.endpoint {
	case "completions":
		opening, closing = `"max_tokens":64,"prompt":"`, `"}`
	case "responses":
		opening = `"max_output_tokens":64,"input":[`
	}
	return append(append(jsonwrite.AppendRaw(body, `{"model":"sim","stream":true,`, opening), conversation.history...), closing...)
}
