package simtext

import (
	"strings"
	"testing"
)

type messageFragment struct {
	channel Channel
	text    string
}

func listTokens(reply Reply) (tokens []string) {
	generator, _ := NewGenerator(reply, "", 1)
	for generator.GetRemainingCount() > 0 {
		tokens = append(tokens, generator.GenerateToken())
	}
	return tokens
}

func TestMessageVerifierAcceptsOnlyWellFormedMessages(t *testing.T) {
	reply := Reply{Nonce: 5, TokenCount: 30, ReasoningTokenCount: 10, CallTokenCount: 8}
	thought, answer := strings.Join(listTokens(reply.GetReasoning()), ""), listTokens(reply)
	text, call := strings.Join(answer[:12], ""), strings.Join(answer[12:], "")
	reasoning, content := messageFragment{ChannelReasoning, thought}, messageFragment{ChannelContent, text}
	arguments := messageFragment{ChannelArguments, objectOpener + call + ObjectCloser}
	for name, testCase := range map[string]struct {
		fragments []messageFragment
		isValid   bool
	}{
		"exact":                {[]messageFragment{reasoning, content, arguments}, true},
		"marker line feeds":    {[]messageFragment{{ChannelReasoning, "\n" + thought + "\n"}, {ChannelContent, "\n\n" + text}, arguments}, true},
		"repeated line feed":   {[]messageFragment{{ChannelReasoning, thought + "\n\n"}, content, arguments}, false},
		"reasoning missing":    {[]messageFragment{content, arguments}, false},
		"reasoning as content": {[]messageFragment{{ChannelReasoning, thought[:9]}, {ChannelContent, thought[9:] + text}, arguments}, false},
		"answer as reasoning":  {[]messageFragment{{ChannelReasoning, thought + text}, arguments}, false},
		"reasoning after text": {[]messageFragment{reasoning, content, {ChannelReasoning, "\n"}, arguments}, false},
		"call as content":      {[]messageFragment{reasoning, {ChannelContent, text + call}}, false},
		"call missing":         {[]messageFragment{reasoning, content}, false},
		"call not closed":      {[]messageFragment{reasoning, content, {ChannelArguments, objectOpener + call}}, false},
		"call generated again": {[]messageFragment{reasoning, content, {ChannelArguments, objectOpener + answer[12]}, arguments}, false},
		"call delivered twice": {[]messageFragment{reasoning, content, arguments, arguments}, false},
	} {
		verifier := NewMessageVerifier(reply, false)
		for _, fragment := range testCase.fragments {
			for index := range len(fragment.text) {
				_ = verifier.AppendBytes(fragment.channel, []byte{fragment.text[index]}) // CheckComplete repeats the error.
			}
		}
		if err := verifier.CheckComplete(); (err == nil) != testCase.isValid {
			t.Errorf("%s: expected valid=%t, actual error %v", name, testCase.isValid, err)
		}
	}
}

func TestMessageVerifierRejectsSecondObject(t *testing.T) {
	reply := Reply{Nonce: 5, TokenCount: 10}
	tokens := listTokens(reply)
	for separator, isValid := range map[string]bool{"": true, objectOpener: false} {
		verifier := NewMessageVerifier(reply, true)
		text := objectOpener + tokens[0] + separator + strings.Join(tokens[1:], "") + ObjectCloser
		if err := verifier.AppendBytes(ChannelContent, []byte(text)); (err == nil) != isValid || (verifier.CheckComplete() == nil) != isValid {
			t.Errorf("text %q: expected valid=%t, actual error %v", text, isValid, err)
		}
	}
}
