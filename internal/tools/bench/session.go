package bench

import (
	"context"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// conversation holds the messages that precede a request's prompt.
type conversation struct {
	systemPrompt string
	turns        []workload.Turn
}

// runSession sends the requests of one closed-loop client. Each repeats the replies that
// the client really received, because a server's cache holds exactly that text.
func (runner *runner) runSession(ctx context.Context, session *workload.Session) error {
	var earlier conversation
	for arrival, ok := session.Next(0); ok; arrival, ok = session.Next(time.Duration(runner.getTime())) {
		if !timing.SleepUntil(ctx, runner.startTime.Add(arrival.Offset-preparationTime)) {
			break
		}
		if arrival.TurnIndex == 0 {
			earlier = conversation{systemPrompt: runner.generator.BuildSystemPrompt(arrival)}
		}
		runner.progress.countArrival()
		request := runner.planRequest(arrival, earlier)
		first := request.clients[0]
		first.stream.keepsContent = true
		if err := runner.recordRequest(request.execute(ctx)); err != nil {
			return err
		}
		if first.record.Ending == history.Ending_COMPLETED {
			reply := string(first.stream.content)
			earlier.turns = append(earlier.turns, workload.Turn{User: arrival.Prompt, Assistant: reply})
			session.CompleteTurn(simserver.CountPromptTokens(len(reply)))
		}
	}
	return nil
}
