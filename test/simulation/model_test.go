package simulation

import (
	"strings"
	"testing"

	"github.com/anishathalye/porcupine"
)

// stepKind is an atomic effect on, or observation of, the request of one idempotency key.
type stepKind string

const (
	// stepSubmit stores the request unless the key is in use. It observes nothing.
	stepSubmit   stepKind = "submit"
	stepAccepted stepKind = "accepted"
	stepConflict stepKind = "conflict"
	stepAbsent   stepKind = "absent"
	stepCancel   stepKind = "cancel"
	stepErase    stepKind = "erase"
	stepLive     stepKind = "live"
	stepResult   stepKind = "result"
	stepGone     stepKind = "gone"

	cancelledResult = "failed:cancelled"
)

// step is the unit of linearization. A call such as cancel, which first ends the request and then reads it, has two.
type step struct {
	kind             stepKind
	bodyIndex        int
	id, text, result string
}

type phase int

const (
	phaseAbsent phase = iota
	phaseLive
	// phaseEnded follows a cancellation: there is a result, which nobody has read yet.
	phaseEnded
	phaseResultRead
	phaseDeleted
)

// keyState is the sequential specification of one idempotency key. A live request generates text and ends by itself.
type keyState struct {
	phase            phase
	bodyIndex        int
	id, text, result string
}

var keyModel = porcupine.Model{
	Init: func() any { return keyState{} },
	Step: func(state, input, _ any) (bool, any) {
		next := state.(keyState)
		isLegal := next.applyStep(input.(step))
		return isLegal, next
	},
}

// applyStep reports whether next is legal in the state.
func (state *keyState) applyStep(next step) bool {
	switch next.kind {
	case stepSubmit, stepAccepted:
		return state.applySubmission(next)
	case stepConflict:
		return state.phase != phaseAbsent && state.bodyIndex != next.bodyIndex
	case stepAbsent:
		return state.phase == phaseAbsent
	case stepCancel:
		isStored := state.phase != phaseAbsent
		state.phase = max(state.phase, phaseEnded)
		return isStored
	case stepErase:
		hasEnded := state.phase >= phaseEnded
		state.phase = phaseDeleted
		return hasEnded
	case stepGone:
		return state.phase == phaseDeleted
	default:
		return state.applyRead(next)
	}
}

func (state *keyState) applySubmission(next step) bool {
	if state.phase == phaseAbsent {
		state.phase, state.bodyIndex = phaseLive, next.bodyIndex
	}
	if next.kind == stepSubmit {
		return true
	}
	if state.id == "" {
		state.id = next.id
	}
	return state.phase != phaseDeleted && state.bodyIndex == next.bodyIndex && state.id == next.id
}

func (state *keyState) applyRead(next step) bool {
	previous := *state
	state.text, state.result = next.text, next.result
	if next.kind == stepResult {
		state.phase = phaseResultRead
	}
	switch previous.phase {
	case phaseLive:
		return strings.HasPrefix(next.text, previous.text) && next.result != cancelledResult
	case phaseEnded:
		return strings.HasPrefix(next.text, previous.text) && next.kind == stepResult
	default:
		return previous.phase == phaseResultRead && *state == previous
	}
}

func TestKeyModel(t *testing.T) {
	accepted, cancel := step{kind: stepAccepted, id: "a"}, step{kind: stepCancel}
	completed, cancelled := step{kind: stepResult, text: "one two", result: "completed:"}, step{kind: stepResult, result: cancelledResult}
	testCases := []struct {
		name     string
		steps    []step
		expected bool
	}{
		{"whole lifecycle", []step{{kind: stepAbsent}, accepted, {kind: stepLive, text: "one"}, cancel, completed, {kind: stepErase}, {kind: stepGone}}, true},
		{"second ID", []step{accepted, {kind: stepAccepted, id: "b"}}, false},
		{"refusal after acceptance", []step{accepted, {kind: stepAbsent}}, false},
		{"conflict with the same body", []step{accepted, {kind: stepConflict}}, false},
		{"text shrinks", []step{accepted, {kind: stepLive, text: "one"}, {kind: stepLive}}, false},
		{"live after cancel", []step{accepted, cancel, {kind: stepLive}}, false},
		{"cancelled without cancel", []step{accepted, cancelled}, false},
		{"second result", []step{accepted, cancel, cancelled, completed}, false},
		{"result after delete", []step{accepted, completed, {kind: stepErase}, completed}, false},
	}
	for _, testCase := range testCases {
		var operations []porcupine.Operation
		for index, input := range testCase.steps {
			operations = append(operations, porcupine.Operation{Input: input, Call: int64(2 * index), Return: int64(2*index + 1)})
		}
		if actual := porcupine.CheckOperations(keyModel, operations); actual != testCase.expected {
			t.Errorf("%s: linearizable=%t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}
