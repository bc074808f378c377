package simserver

import (
	"encoding/json"
	"net/http"
	"regexp"

	"github.com/cespare/xxhash/v2"
)

// closingTokenCount is the size of what a template appends to close a reasoning field: the marker and line feeds.
const closingTokenCount = 2

// tokenPattern divides the text of a prefill into tokens. Each simtext word is one, and line feeds are none.
var tokenPattern = regexp.MustCompile(` ?(?:\pL+\.?|\S)`)

func countTokens(text string) int { return len(tokenPattern.FindAllStringIndex(text, -1)) }

// tokenizePrompt returns the token IDs of a chat prompt. Only those of the prefill's text are distinct.
func tokenizePrompt(closedText string, open prefill) []uint32 {
	tokenIDs := make([]uint32, CountPromptTokens(len(closedText)))
	for _, text := range []string{open.reasoning, open.content} {
		for _, token := range tokenPattern.FindAllString(text, -1) {
			tokenIDs = append(tokenIDs, uint32(xxhash.Sum64String(token)))
		}
	}
	return append(tokenIDs, make([]uint32, open.countTemplateTokens())...)
}

// countTemplateTokens returns the number of tokens that the template adds because of the prefill's form.
func (open *prefill) countTemplateTokens() int {
	switch open.effect {
	case PrefillAddsBlock:
		return emptyBlockTokenCount
	case PrefillLeaksReasoning:
		return closingTokenCount
	}
	return 0
}

// truncateReasoning applies vLLM's truncate_prompt_tokens from the right, where it reopens the reasoning that the
// template has closed. Other truncations are not simulated.
func (open *prefill) truncateReasoning(fields requestFields, closedText string) {
	if open.effect != PrefillLeaksReasoning || fields["truncation_side"].Str != "right" {
		return
	}
	tokens := tokenPattern.FindAllStringIndex(open.reasoning, -1)
	keptCount := int(fields["truncate_prompt_tokens"].Int()) - CountPromptTokens(len(closedText))
	if keptCount >= 0 && keptCount <= len(tokens) {
		if open.effect = PrefillExact; keptCount < len(tokens) {
			open.reasoning = open.reasoning[:tokens[keptCount][0]]
		}
	}
}

// handleTokenize serves vLLM's /tokenize for chat messages.
func (s *Server) handleTokenize(writer http.ResponseWriter, request *http.Request) {
	s.abortIfDown()
	fields, messages, err := readFields(writer, request)
	var closedText string
	var open prefill
	if err == nil {
		closedText, open, err = splitMessages(fields, messages, &s.options.Quirks)
	}
	if err != nil {
		s.writeError(writer, http.StatusBadRequest, err.Error())
		return
	}
	tokenIDs := tokenizePrompt(closedText, open)
	body, _ := json.Marshal(map[string]any{"count": len(tokenIDs), "tokens": tokenIDs})
	writeJSON(writer, http.StatusOK, body)
}
