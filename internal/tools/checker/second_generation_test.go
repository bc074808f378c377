package checker

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
)

// addFirstAttempt adds another first attempt under requestID.
func (s *scenario) addFirstAttempt(requestID string, startSeconds int64) *simserver.AttemptRecord {
	record := buildAttempt(1, startSeconds, startSeconds+3, 0, simserver.OutcomeDisconnected)
	record.RequestID, record.AttemptID = requestID, uint64(100+len(s.attempts))
	s.attempts = append(s.attempts, record)
	return &s.attempts[len(s.attempts)-1]
}

func TestNoFaultExcusesAttemptBeforeAcceptance(t *testing.T) {
	for name, testCase := range map[string]struct {
		promiseNumber int
		edit          func(*scenario)
	}{
		"client retry with another ID":   {3, func(s *scenario) { s.addFirstAttempt("req_0", 0) }},
		"another ID without a token":     {3, func(s *scenario) { s.addFirstAttempt("req_0", 0).OutputTokenCount = 0 }},
		"replica retry with the same ID": {3, func(s *scenario) { s.addFirstAttempt("req_1", 0) }},
		"late arrival with the same ID":  {3, func(s *scenario) { s.addFirstAttempt("req_1", 7) }},
		"two IDs that no client received": {3, func(s *scenario) {
			failure := &history.Exchange{HttpStatus: http.StatusServiceUnavailable}
			s.replaceClients(&history.Client{Exchanges: []*history.Exchange{failure, failure}})
			s.addFirstAttempt("req_0", 0).OutputTokenCount = 0
		}},
		"refusal by the next leader": {4, func(s *scenario) {
			s.replaceClients(buildRefusedClient(1))
			s.attempts = s.attempts[:1]
		}},
	} {
		edited := buildScenario()
		testCase.edit(edited)
		edited.options.FaultsInjected = true
		edited.options.Outages = []Interval{{time.Unix(0, runStart), time.Unix(0, runStart+20*second)}}
		if result := edited.checkRun(); result.Verdicts[testCase.promiseNumber-1].ViolationCount != 1 {
			t.Errorf("%s: expected a violation of promise %d, actual:\n%s", name, testCase.promiseNumber, result)
		}
	}
}
