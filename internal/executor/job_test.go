package executor

import (
	"testing"
	"time"

	"lengthwise/internal/request"
)

// A leader can commit a start and be deposed before it sends the request to the server.
func TestDescribeKeepsStartDeadlineUntilFirstToken(t *testing.T) {
	const age = 8 * time.Second
	view := request.NewView(&request.Entry{WallTime: 1}, &request.Accept{Spec: &request.Spec{}, Server: "server"}, 1)
	inherited := &job{leader: &leader{proposer: &proposer{clockOrigin: time.Now().Add(-age)}}}
	if actual := inherited.describe(view); actual.Started || actual.Waited < age {
		t.Errorf("without output: started=%t and waited=%s, expected false and at least %s", actual.Started, actual.Waited, age)
	}
	view.ApplyFragment(&request.Entry{WallTime: 2}, request.Fragment{Attempt: 1, TokenCount: 1})
	if actual := inherited.describe(view); !actual.Started || actual.Waited != 0 {
		t.Errorf("with output: started=%t and waited=%s, expected true and 0", actual.Started, actual.Waited)
	}
}
