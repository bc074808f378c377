package checker

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
)

// addAbandonedAttempt adds a first attempt under requestID, which overlaps the accepted generation if it starts before 2 s.
func (s *scenario) addAbandonedAttempt(requestID string, startSeconds int64) *simserver.AttemptRecord {
	record := buildAttempt(1, startSeconds, startSeconds+3, 0, simserver.OutcomeDisconnected)
	record.RequestID, record.AttemptID = requestID, uint64(100+len(s.attempts))
	s.attempts = append(s.attempts, record)
	return &s.attempts[len(s.attempts)-1]
}

func TestAbandonedAttemptIsPermittedOnlyWithFaults(t *testing.T) {
	for name, edit := range map[string]func(*scenario){
		"client retry with another ID":   func(s *scenario) { s.addAbandonedAttempt("req_0", 0) },
		"replica retry with the same ID": func(s *scenario) { s.addAbandonedAttempt("req_1", 0) },
		"late arrival with the same ID":  func(s *scenario) { s.addAbandonedAttempt("req_1", 7) },
		"late arrival that is closed before its first token": func(s *scenario) {
			s.attempts = s.attempts[:1]
			s.addAbandonedAttempt("req_1", 7).OutputTokenCount = 0
		},
		"refusal by the next leader": func(s *scenario) {
			s.replaceClients(buildRefusedClient(1))
			s.attempts = s.attempts[:1]
		},
		"no answer to two retries": func(s *scenario) {
			failure := &history.Exchange{HttpStatus: http.StatusServiceUnavailable}
			s.replaceClients(&history.Client{Exchanges: []*history.Exchange{failure, failure}})
			s.addAbandonedAttempt("req_0", 0)
		},
		"two failures in an outage": func(s *scenario) {
			s.addAbandonedAttempt("req_0", 0)
			s.addAbandonedAttempt("req_1", 1)
			s.options.Outages = []Interval{{time.Unix(0, runStart), time.Unix(0, runStart+2*second)}}
		},
	} {
		for _, hasFaults := range []bool{true, false} {
			edited := buildScenario()
			edit(edited)
			edited.options.FaultsInjected = hasFaults
			if result := edited.checkRun(); (result.CountViolations() == 0) != hasFaults || (result.AbandonedCount > 0) != hasFaults {
				t.Errorf("%s with FaultsInjected=%t:\n%s", name, hasFaults, result)
			}
		}
	}
}

func TestFaultsExcuseNoOtherGeneration(t *testing.T) {
	for _, testCase := range []struct {
		expectedExample string
		edit            func(*scenario)
	}{
		{"2 first attempts were abandoned", func(s *scenario) {
			s.addAbandonedAttempt("req_0", 0)
			s.addAbandonedAttempt("req_1", 1)
		}},
		{"2 first attempts were abandoned", func(s *scenario) {
			s.addAbandonedAttempt("req_0", 0)
			s.addAbandonedAttempt("req_1", 7).OutputTokenCount = 0
		}},
		{"under another ID", func(s *scenario) { s.addAbandonedAttempt("req_0", 0).AttemptNumber = 2 }},
		{"under another ID", func(s *scenario) { s.addAbandonedAttempt("req_0", 0).PrefixTokenCount = 1 }},
		{"under another ID", func(s *scenario) { s.addAbandonedAttempt("req_0", 0); s.request.Keyed = false }},
		{"never accepted", func(s *scenario) { s.attempts[0].RequestID = "req_0" }},
		{"never accepted", func(s *scenario) { s.addAbandonedAttempt("req_0", 0).Checksum, s.client.AnswerChecksum = 5, 5 }},
	} {
		edited := buildScenario()
		edited.options.FaultsInjected = true
		testCase.edit(edited)
		result := edited.checkRun()
		if !strings.Contains(strings.Join(result.Verdicts[2].Examples, ""), testCase.expectedExample) {
			t.Errorf("expected a violation of promise 3 with %q, actual:\n%s", testCase.expectedExample, result)
		}
	}
}
