package checker

import (
	"math"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
)

const (
	second   = int64(time.Second)
	runStart = 1_000_000 * second
)

// scenario is one correct request, which a test case then edits. It is accepted at 1 s, runs from 2 s to 5 s,
// is paused until 8 s and ends at 12 s. Its client resumes once, at 6 s, and a duplicate replays it at 20 s.
type scenario struct {
	header            *history.Header
	request           *history.Request
	client, duplicate *history.Client
	attempts          []simserver.AttemptRecord
	options           Options
}

func buildExchange(sendSeconds, endSeconds int64, tokenCount int32) *history.Exchange {
	return &history.Exchange{
		SendTime: sendSeconds * second, ResponseTime: sendSeconds * second, EndTime: endSeconds * second,
		HttpStatus: http.StatusOK, RequestId: "req_1", TokenCount: tokenCount,
	}
}

func buildAttempt(number int, startSeconds, endSeconds int64, prefixTokenCount int, outcome simserver.Outcome) simserver.AttemptRecord {
	startTime, endTime := runStart+startSeconds*second, runStart+endSeconds*second
	return simserver.AttemptRecord{
		Phase: simserver.PhaseEnd, Server: "server", AttemptID: uint64(startSeconds), RequestID: "req_1", AttemptNumber: number, Nonce: 7,
		PrefixTokenCount: prefixTokenCount, OutputTokenCount: 250, Outcome: outcome,
		ArrivalTime: startTime, StartTime: startTime, FirstTokenTime: startTime + second, EndTime: endTime, ReleaseTime: endTime,
	}
}

func buildScenario() *scenario {
	buildClient := func(firstTokenSeconds int64, exchanges ...*history.Exchange) *history.Client {
		return &history.Client{
			Exchanges: exchanges, Ending: history.Ending_COMPLETED, TokenCount: 500, TextDigest: 99,
			FirstTokenTime: firstTokenSeconds * second, EndTime: exchanges[len(exchanges)-1].EndTime,
		}
	}
	client, duplicate := buildClient(3, buildExchange(1, 6, 250), buildExchange(6, 12, 500)), buildClient(20, buildExchange(20, 20, 500))
	client.LongestGapDuration, client.LongestGapEndTime = 4*second, 9*second
	return &scenario{
		header: &history.Header{StartUnixNanos: runStart, TimeScale: 1}, client: client, duplicate: duplicate,
		request: &history.Request{
			Nonce: 7, ScheduledTime: second, OutputTokenCount: 500, Keyed: true, IdleFirstTokenDuration: second, IdleCompletionDuration: 6 * second,
			Clients:    []*history.Client{client, duplicate},
			StatusRead: &history.StatusRead{HttpStatus: http.StatusOK, Status: "completed", TextDigest: 99},
		},
		attempts: []simserver.AttemptRecord{
			buildAttempt(1, 2, 5, 0, simserver.OutcomeDisconnected), buildAttempt(2, 8, 12, 250, simserver.OutcomeFinished),
		},
	}
}

func (s *scenario) checkRun() *Result {
	return Check(&history.History{Header: s.header, Requests: []*history.Request{s.request}}, s.attempts, s.options)
}

func buildRefusedClient(sendSeconds int64) *history.Client {
	exchange := &history.Exchange{SendTime: sendSeconds * second, HttpStatus: http.StatusTooManyRequests, HasRetryAfter: true}
	return &history.Client{Ending: history.Ending_REFUSED, Exchanges: []*history.Exchange{exchange}}
}

func (s *scenario) replaceClients(client *history.Client) {
	s.client, s.request.Clients, s.request.StatusRead = client, []*history.Client{client}, nil
}

func (s *scenario) failWithoutStart(endSeconds int64) {
	s.attempts = nil
	s.replaceClients(&history.Client{
		Ending: history.Ending_EXPLICIT_ERROR, ErrorCode: "start_timeout", EndTime: endSeconds * second, Exchanges: []*history.Exchange{buildExchange(1, endSeconds, 0)},
	})
}

// splitAttempt replaces an attempt with one step for each pair of a prefix's and an output's token count.
func (s *scenario) splitAttempt(index int, tokenCounts [][2]int) {
	record := s.attempts[index]
	s.attempts = slices.Delete(s.attempts, index, index+1)
	for step, counts := range tokenCounts {
		record.AttemptID, record.Step = record.AttemptID+100, step
		record.PrefixTokenCount, record.OutputTokenCount = counts[0], counts[1]
		s.attempts = append(s.attempts, record)
	}
}

// addOutage adds one at the request's deadline, which is too short to shorten the measured wait.
func (s *scenario) addOutage() {
	s.options.FaultsInjected = true
	s.options.Outages = []Interval{{time.Unix(0, runStart+11*second-1), time.Unix(0, runStart+11*second+1)}}
}

var violationCases = []struct {
	promiseNumber   int
	expectedExample string
	edit            func(*scenario)
}{
	{1, "no X-Request-Id", func(s *scenario) {
		for exchange := range s.request.IterateExchanges {
			exchange.RequestId = ""
		}
	}},
	{1, "404 to a resumption", func(s *scenario) { s.client.Exchanges[1].HttpStatus = http.StatusNotFound }},
	{1, "404 to a status read", func(s *scenario) { s.request.StatusRead.HttpStatus = http.StatusNotFound }},
	{1, "event after the terminal one", func(s *scenario) { s.client.EventAfterEnd = true }},
	{1, "different results", func(s *scenario) { s.duplicate.Ending = history.Ending_EXPLICIT_ERROR }},
	{1, "no terminal result", func(s *scenario) { s.client.Ending = history.Ending_UNFINISHED }},
	{1, `status="running"`, func(s *scenario) { s.request.StatusRead.Status = "running" }},
	{2, "unexpected byte", func(s *scenario) { s.duplicate.StreamDefect = "unexpected byte" }},
	{2, "rejected a resumption", func(s *scenario) { s.client.Exchanges[1].HttpStatus = http.StatusBadRequest }},
	{2, "corrupt prefix", func(s *scenario) { s.attempts[1].Outcome = simserver.OutcomeInvalidPrefix }},
	{2, "received a different text", func(s *scenario) { s.duplicate.TextDigest++ }},
	{2, "stores a different text", func(s *scenario) { s.request.StatusRead.TextDigest++ }},
	{3, "second ID", func(s *scenario) { s.duplicate.Exchanges[0].RequestId = "req_2" }},
	{3, "under another ID", func(s *scenario) { s.attempts[0].RequestID = "req_2" }},
	{3, "generated tokens twice", func(s *scenario) { s.attempts[1].AttemptNumber = 1 }},
	{3, "attempt 1 generated tokens twice", func(s *scenario) { s.splitAttempt(0, [][2]int{{0, 5}, {0, 250}}) }},
	{3, "attempt 2 generated tokens twice", func(s *scenario) {
		s.splitAttempt(1, [][2]int{{250, 2}, {250, 250}})
		s.attempts[2].Server = "other"
	}},
	{3, "discarded 250 tokens", func(s *scenario) { s.splitAttempt(1, [][2]int{{250, 250}, {250, 250}}) }},
	{3, "discarded 40 tokens", func(s *scenario) { s.splitAttempt(1, slices.Repeat([][2]int{{250, 8}}, 6)) }},
	{3, "discarded 500 tokens", func(s *scenario) {
		s.request.CallTokenCount = 250
		s.splitAttempt(1, slices.Repeat([][2]int{{250, 250}}, 3))
	}},
	{3, "step 1 of attempt 2 has a shorter", func(s *scenario) { s.splitAttempt(1, [][2]int{{251, 1}, {250, 250}}) }},
	{3, "shorter prefix", func(s *scenario) { s.attempts[0].PrefixTokenCount = 251 }},
	{3, "again from token 0", func(s *scenario) { s.attempts[1].PrefixTokenCount = 0 }},
	{3, "again from token 250 at 20s", func(s *scenario) {
		s.attempts = append(s.attempts, buildAttempt(3, 20, 24, 250, simserver.OutcomeFinished))
	}},
	{4, "no valid Retry-After", func(s *scenario) {
		s.replaceClients(buildRefusedClient(1))
		s.attempts, s.client.Exchanges[0].HasRetryAfter = nil, false
	}},
	{4, "refused a retry", func(s *scenario) { s.request.Clients[1] = buildRefusedClient(4) }},
	{4, "refused but reached server", func(s *scenario) { s.replaceClients(buildRefusedClient(1)) }},
	{4, "without any fault", func(s *scenario) { s.failWithoutStart(11) }},
	{5, "waited 1s", func(s *scenario) { s.options.MaxWait = 700 * time.Millisecond }},
	{5, "waited 11s", func(s *scenario) { s.failWithoutStart(12); s.addOutage() }},
}

func TestEachViolationBreaksOnlyItsPromise(t *testing.T) {
	for _, testCase := range violationCases {
		t.Run(testCase.expectedExample, func(t *testing.T) {
			edited := buildScenario()
			testCase.edit(edited)
			result := edited.checkRun()
			examples := strings.Join(result.Verdicts[testCase.promiseNumber-1].Examples, "")
			if result.Err() == nil || result.CountViolations() != 1 || !strings.Contains(examples, testCase.expectedExample) {
				t.Errorf("expected one violation, of promise %d, actual:\n%s", testCase.promiseNumber, result)
			}
		})
	}
}

var legitimateCases = map[string]func(*scenario){
	"continuation, resumption and replay": func(*scenario) {},
	"restart before any token was delivered": func(s *scenario) {
		s.attempts[1].PrefixTokenCount, s.client.FirstTokenTime, s.client.Exchanges[0].TokenCount = 0, 9*second, 0
	},
	"late attempt of a deposed leader": func(s *scenario) {
		s.options.FaultsInjected = true
		s.attempts[0].AttemptNumber, s.attempts[1].AttemptNumber = 2, 3
		s.attempts = append(s.attempts, buildAttempt(1, 10, 11, 0, simserver.OutcomeDisconnected))
	},
	"discarded start and sample": func(s *scenario) { s.splitAttempt(1, [][2]int{{250, 2}, {250, 8}, {251, 249}}) },
	"discarded buffered call": func(s *scenario) {
		s.request.CallTokenCount = 250
		s.splitAttempt(1, [][2]int{{250, 250}, {250, 8}, {250, 250}})
	},
	"stop at a quoted marker": func(s *scenario) { s.splitAttempt(1, [][2]int{{250, 100}, {350, 150}}) },
	"server killed before it logged the end": func(s *scenario) {
		s.attempts[0].Phase, s.attempts[0].EndTime, s.attempts[0].ReleaseTime, s.attempts[0].Outcome = simserver.PhaseStart, 0, 0, ""
	},
	"refusal":                                func(s *scenario) { s.replaceClients(buildRefusedClient(1)); s.attempts = nil },
	"refusal concurrent with the acceptance": func(s *scenario) { s.request.Clients[1] = buildRefusedClient(1) },
	"explicit error at the deadline":         func(s *scenario) { s.failWithoutStart(11); s.addOutage() },
	"explicit error seen late, in a replay": func(s *scenario) {
		s.failWithoutStart(30)
		s.addOutage()
		s.client.Exchanges = []*history.Exchange{buildExchange(1, 2, 0), buildExchange(30, 30, 0)}
	},
	"wait during an outage": func(s *scenario) {
		s.options = Options{MaxWait: time.Millisecond, Outages: []Interval{{time.Unix(0, runStart), time.Unix(0, runStart+2*second)}}}
	},
}

func TestLegitimateBehaviorBreaksNoPromise(t *testing.T) {
	for name, edit := range legitimateCases {
		edited := buildScenario()
		edit(edited)
		if result := edited.checkRun(); result.CountViolations() != 0 {
			t.Errorf("%s: expected no violation, actual:\n%s", name, result)
		}
	}
}

func TestFigures(t *testing.T) {
	edited := buildScenario()
	edited.options.SlotCount, edited.attempts[1].Full = 2, true
	startRecord := edited.attempts[0]
	startRecord.Phase, startRecord.EndTime = simserver.PhaseStart, 0
	otherAttempt := buildAttempt(1, 0, 20, 0, simserver.OutcomeFinished)
	otherAttempt.Nonce = 8
	otherRequest := &history.Request{Nonce: 8, OutputTokenCount: 5000, Clients: []*history.Client{{LongestGapDuration: second}}}
	recorded := &history.History{Header: edited.header, Requests: []*history.Request{edited.request, otherRequest}}
	result := Check(recorded, append(edited.attempts, startRecord, otherAttempt), edited.options)
	pool := result.Report.Pool
	for name, values := range map[string]struct{ expected, actual float64 }{
		"attempts":         {3, float64(result.AttemptCount)},
		"continuations":    {1, float64(result.ContinuationCount)},
		"preemptions":      {1, float64(result.Report.Medium.PreemptionCount)},
		"longest pause":    {4, float64(result.Report.Medium.LongestPause.Max)},
		"longest wait":     {1, result.LongestWait.Duration.Seconds()},
		"longest gap":      {4, result.LongestGap.Duration.Seconds()},
		"longest stall":    {1, result.LongestStall.Duration.Seconds()},
		"slot overflows":   {1, float64(pool.SlotOverflowCount)},
		"waiting seconds":  {3.8, pool.WaitingSeconds},
		"busy share":       {0.5, pool.BusyShareWhileWaiting},
		"repeated prefill": {1.0 / 27, pool.RepeatedPrefillShare},
	} {
		if math.Abs(values.expected-values.actual) > 0.001 {
			t.Errorf("%s: expected %g, actual %g", name, values.expected, values.actual)
		}
	}
}

func TestIncompleteEvidenceIsAnError(t *testing.T) {
	for expected, edit := range map[string]func(*scenario){
		"no server log":        func(s *scenario) { s.request.Nonce++ },
		"no request completed": legitimateCases["refusal"],
	} {
		edited := buildScenario()
		edit(edited)
		if err := edited.checkRun().Err(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error containing %q, actual %v", expected, err)
		}
	}
}

func BenchmarkCheckMillionRequests(b *testing.B) {
	const requestCount = 1_000_000
	template := buildScenario()
	for b.Loop() {
		var attempts AttemptIndex
		for nonce := range uint64(requestCount) {
			for _, record := range template.attempts {
				record.Nonce = nonce
				attempts.AddRecord(record)
			}
		}
		checker := New(&attempts, Options{})
		checker.startRun(template.header)
		for template.request.Nonce = range uint64(requestCount) {
			checker.checkRequest(template.request)
		}
		if err := checker.BuildResult().Err(); err != nil {
			b.Fatal(err)
		}
	}
}
