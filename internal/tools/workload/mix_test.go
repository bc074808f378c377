package workload

import (
	"slices"
	"testing"
	"time"
)

func TestMixedIsBurstWithReplyKinds(t *testing.T) {
	_, burst := generateArrivals(t, Options{Name: Burst, Scale: 0.1})
	_, mixed := generateArrivals(t, Options{Name: Mixed, Scale: 0.1})
	var kindCounts [KindCount]float64
	for index, arrival := range mixed {
		if arrival.Offset != burst[index].Offset || arrival.OutputTokenCount != burst[index].OutputTokenCount {
			t.Fatalf("arrival %d: expected the time and length of %+v, actual %+v", index, burst[index], arrival)
		}
		contentTokenCount := arrival.OutputTokenCount - arrival.ReasoningTokenCount - arrival.CallTokenCount
		if (arrival.CallTokenCount > 0) != (arrival.Kind == KindToolCall) || contentTokenCount < 0 ||
			arrival.Kind == KindReasoning && min(arrival.ReasoningTokenCount, contentTokenCount) < 1 {
			t.Fatalf("arrival %d has invalid parts: %+v", index, arrival)
		}
		kindCounts[arrival.Kind]++
	}
	for kind, expected := range [KindCount]float64{0.2, 0.5, 0.2, 0.1} {
		expectNear(t, Kind(kind).String(), expected, kindCounts[kind]/float64(len(mixed)))
	}
}

func TestMediumShareReplacesShortReplies(t *testing.T) {
	_, arrivals := generateArrivals(t, Options{Name: Steady, Scale: 0.1, MediumShare: 0.1})
	var mediumCount, reportCount float64
	for _, arrival := range arrivals {
		if arrival.OutputTokenCount > maxMediumTokenCount {
			reportCount++
		} else if arrival.OutputTokenCount > maxShortTokenCount {
			mediumCount++
		}
	}
	expectNear(t, "medium share", 0.1, mediumCount/float64(len(arrivals)))
	expectNear(t, "report share", 0.05, reportCount/float64(len(arrivals)))
}

func TestConversationsRepeatEarlierMessages(t *testing.T) {
	const meanByteCount = 100_000
	generator, arrivals := generateArrivals(t, Options{
		Name: Steady, Scale: 0.01, WarmUp: -1, Peak: 5 * time.Minute, MeanPromptByteCount: meanByteCount,
	})
	previousMessages := map[*conversation][]string{}
	var totalByteCount, repeatedByteCount float64
	for _, arrival := range arrivals {
		var messages []string
		for _, turn := range generator.GetHistory(arrival) {
			messages = append(messages, turn.User, turn.Assistant)
		}
		messages = append(messages, arrival.Prompt)
		previous := previousMessages[arrival.conversation]
		if !slices.Equal(messages[:len(previous)], previous) || arrival.UserIndex != arrival.conversation.userIndex {
			t.Fatalf("arrival %d does not continue its conversation", arrival.Index)
		}
		previousMessages[arrival.conversation] = messages
		if expected := estimateTokenCount(countTotalBytes(messages)); arrival.InputTokenCount != expected {
			t.Fatalf("arrival %d: expected InputTokenCount=%d, actual %d", arrival.Index, expected, arrival.InputTokenCount)
		}
		totalByteCount += float64(countTotalBytes(messages))
		repeatedByteCount += float64(countTotalBytes(previous))
	}
	expectNear(t, "mean prompt size", meanByteCount, totalByteCount/float64(len(arrivals)))
	expectNear(t, "repeated share", 0.85, repeatedByteCount/totalByteCount)
}

func countTotalBytes(messages []string) (byteCount int) {
	for _, message := range messages {
		byteCount += len(message)
	}
	return byteCount
}

func TestInvalidMixIsRejected(t *testing.T) {
	for _, options := range []Options{
		{Kinds: KindShares{Reasoning: 0.8, Schema: 0.3}}, {Kinds: KindShares{ToolCall: -0.1}}, {MediumShare: 10}, {MeanPromptByteCount: -1},
	} {
		if _, err := NewGenerator(options); err == nil {
			t.Errorf("options %+v: expected an error", options)
		}
	}
}
