package workload

import (
	"testing"
	"time"
)

func createSessions(t *testing.T, name string) (*Generator, []*Session) {
	generator, err := NewGenerator(Options{Name: name, Scale: 0.01, LoadFactor: 1.5, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	if arrival, hasArrival := generator.Next(); hasArrival {
		t.Fatalf("expected no open-loop arrival, actual %+v", arrival)
	}
	return generator, generator.NewSessions()
}

func TestAgentTurnExtendsPreviousTurnUnlessItFailed(t *testing.T) {
	generator, sessions := createSessions(t, Agents)
	if len(sessions) != 192 {
		t.Fatalf("expected 192 sessions on 128 slots, actual %d", len(sessions))
	}
	indexes := map[int]bool{}
	for _, session := range sessions[:8] {
		var previous Arrival
		for turn, hasTurn := session.Next(0); hasTurn; turn, hasTurn = session.Next(turn.Offset + 3*time.Second) {
			isExtension := turn.Prefix == previous.Prefix && turn.ReusableTokenCount == previous.InputTokenCount+100 &&
				generator.BuildSystemPrompt(turn) == generator.BuildSystemPrompt(previous)
			if isExtension != (turn.TurnIndex > 0) || turn.InputTokenCount <= agentContextTokenCount || indexes[turn.Index] {
				t.Fatalf("turn %+v does not follow %+v", turn, previous)
			}
			if retry, hasRetry := session.Next(
				turn.Offset,
			); hasRetry &&
				(retry.Prompt != turn.Prompt || retry.Index == turn.Index) {
				t.Fatalf("expected turn %+v again under another index, actual %+v", turn, retry)
			}
			session.CompleteTurn(100)
			previous, indexes[turn.Index] = turn, true
		}
	}
}

func TestSharedPrefixHashesAgreeWithSystemPrompts(t *testing.T) {
	generator, sessions := createSessions(t, SharedPrefix)
	hashes, fullHashes := map[string]uint64{}, map[uint64]bool{}
	for _, session := range sessions {
		turn, _ := session.Next(0)
		text, hash := generator.BuildSystemPrompt(turn), turn.Prefix.HashTokens(systemPromptTokenCount)
		if known, isKnown := hashes[text]; isKnown && known != hash || len(text) != 4*systemPromptTokenCount {
			t.Fatalf("system prompt of %d bytes has hashes %d and %d", len(text), known, hash)
		}
		hashes[text], fullHashes[turn.Prefix.HashTokens(systemPromptTokenCount+1)] = hash, true
	}
	if len(hashes) < 20 || len(hashes) > 150 || len(fullHashes) != len(sessions) {
		t.Errorf(
			"expected 20 to 150 system prompts and %d questions, actual %d and %d",
			len(sessions),
			len(hashes),
			len(fullHashes),
		)
	}
}
