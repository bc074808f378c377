package runner

import (
	"errors"
	"fmt"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

var errOtherModel = errors.New("the reply names another model")

// modelCheck identifies a server that lists no model by its reply, before any of that is passed on.
type modelCheck struct {
	attempt *attempt
	// unexpectedName is End.UnexpectedModel.
	unexpectedName string
}

// getFunc returns engine.Attempt.CheckModel.
func (check *modelCheck) getFunc() func(string) error {
	if !check.attempt.job.start.NeedsModelCheck {
		return nil
	}
	return check.checkName
}

func (check *modelCheck) checkName(name string) error {
	attempt := check.attempt
	expected, spec := attempt.job.start.ExpectedModel, attempt.job.start.Spec
	switch {
	case name == expected:
	case name != spec.Model && name == openai.GetParameter(spec.Body, "model").Str: // An adapter has no base model's name.
	case name == spec.Model && attempt.profile.Engine.IsRecognized(): // Its profile has the name from another path.
	case expected == "":
		attempt.mutex.Lock()
		attempt.state.replyModel = name
		attempt.mutex.Unlock()
	default:
		check.unexpectedName = name
		return fmt.Errorf("%w: model=%q, expected %q", errOtherModel, name, expected)
	}
	return nil
}

// completeEnd lets another server take a request that was refused, without a failure of its own.
func (check *modelCheck) completeEnd(end *End) {
	if end.UnexpectedModel = check.unexpectedName; end.UnexpectedModel != "" &&
		end.Reason == request.StopReason_SERVER_FAILED {
		end.Reason, end.IsInterrupted = request.StopReason_SERVER_BUSY, true
	}
}
