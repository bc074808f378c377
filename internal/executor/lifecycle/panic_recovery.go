package lifecycle

import (
	"time"

	"lengthwise/internal/base/panics"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
)

// inertPool answers without reading the request's body or output.
type inertPool struct{}

func (inertPool) GetLimits() Limits                              { return Limits{} }
func (inertPool) FindProfile(profile.ID) (profile.Profile, bool) { return profile.Profile{}, false }

// StepIsolated is Step, except that a panic aborts the request and is returned. A step has no side effect, so the
// machine returns to its previous state, and applies event again without the data that can have caused the panic.
func (machine *Machine) StepIsolated(now time.Duration, event Event) (effects []Effect, panicError error) {
	previous := *machine
	if panicError = panics.Catch(func() { effects = machine.Step(now, event) }); panicError == nil {
		return effects, nil
	}
	*machine = previous
	machine.pool, machine.abort = inertPool{}, openai.NewInternalFailure()
	if ended, isEnd := event.(AttemptEnded); isEnd {
		event = AttemptEnded{End: &runner.End{Reason: request.StopReason_PREEMPTED}, TokenCount: ended.TokenCount}
	}
	machine.Step(now, event)
	machine.reconsider(now)
	return machine.effects, panicError
}
