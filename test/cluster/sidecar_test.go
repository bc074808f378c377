package cluster

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	twoChoicesField = `"n":2,`
	// textSchemaField selects the object that simtext.MessageVerifier expects.
	textSchemaField = `"response_format":{"type":"json_schema",` +
		`"json_schema":{"name":"a","schema":{"properties":{"text":{}}}}},`
)

func startSidecarFixture(t *testing.T) fixture {
	return startFixture(t, devcluster.Options{SidecarCount: 2, SidecarSecret: "the secret of the sidecars"})
}

// requireIntactChoices reads to the end and verifies the text of each choice.
func (s *stream) requireIntactChoices() {
	s.t.Helper()
	if !s.readUntil(s.isTerminal) || !s.done {
		s.t.Fatalf("the stream ended without [DONE] after %d bytes of text, error %s", len(s.text), s.errorObject.Raw)
	}
	texts := s.choiceTexts[:]
	if s.request.extraFields != twoChoicesField {
		texts = texts[:1]
	}
	for _, text := range texts {
		verifier := simtext.NewMessageVerifier(s.request.getReply(), s.request.extraFields == textSchemaField)
		testutil.RequireNoError(s.t, verifier.AppendBytes(simtext.ChannelContent, text))
		testutil.RequireNoError(s.t, verifier.CheckComplete())
	}
}

func TestSidecarKeepsGenerationThroughLeaderFailure(t *testing.T) {
	t.Parallel()
	faults := map[string]func(fixture, *stream, *devcluster.Gateway){
		"killed": func(_ fixture, _ *stream, leader *devcluster.Gateway) { leader.Kill() },
		"paused": func(_ fixture, s *stream, leader *devcluster.Gateway) {
			leader.Pause()
			s.readTokens(30)
			leader.Resume()
		},
		"restarted": func(f fixture, s *stream, leader *devcluster.Gateway) {
			testutil.RequireNoError(f.t, leader.Terminate(testTimeout))
			s.readTokens(5)
			f.restartGateways()
		},
	}
	for faultName, injectFault := range faults {
		for replyName, fields := range map[string]string{"schema": textSchemaField, "two choices": twoChoicesField} {
			t.Run(faultName+" "+replyName, func(t *testing.T) {
				f := startSidecarFixture(t)
				s, leader, _ := f.startLongStream(fields)
				injectFault(f, s, leader)
				s.readTokens(5)
				f.setServerFaults(simserver.Faults{})
				s.requireIntactChoices()
				testutil.ExpectEqual(t, "attempts", 1, len(f.listAttempts(s)))
			})
		}
	}
}

func TestReplyContinuesElsewhereAfterSidecarFailure(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*devcluster.Process){
		"killed": (*devcluster.Process).Kill,
		"paused": (*devcluster.Process).Pause,
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			f := startSidecarFixture(t)
			s, _, _ := f.startLongStream("")
			failed := f.findServer(s)
			injectFault(failed.Sidecar.Process)
			testutil.WaitUntil(t, "another server has the request", func() bool { return f.findServer(s) != failed })
			f.setServerFaults(simserver.Faults{})
			failed.Sidecar.Resume()
			s.requireIntactReply()
			testutil.WaitUntil(t, "every slot is free", func() bool { return f.countRunningAttempts() == 0 })
		})
	}
}

func TestTerminatedSidecarFinishesStructuredReply(t *testing.T) {
	f := startSidecarFixture(t)
	s, _, follower := f.startLongStream(textSchemaField)
	draining, terminated := f.findServer(s), make(chan error, 1)
	go func() { terminated <- draining.Sidecar.Terminate(testTimeout) }()
	s.readTokens(10)
	for range 4 {
		short := openStream(t, follower, chatRequest{tokenCount: 3})
		short.requireIntactReply()
		testutil.ExpectEqual(t, "started on the draining server", false, f.findServer(short) == draining)
	}
	f.setServerFaults(simserver.Faults{})
	s.requireIntactChoices()
	testutil.RequireNoError(t, <-terminated)
}

func TestReplyMovesBetweenPlainServerAndSidecar(t *testing.T) {
	f := startFixture(t, devcluster.Options{SidecarCount: 1})
	s, _, _ := f.startLongStream("")
	first := f.findServer(s)
	first.Kill()
	f.setServerFaults(simserver.Faults{})
	s.requireIntactReply()
	testutil.ExpectEqual(t, "ended on the first server", false, f.findServer(s) == first)
}

func TestSidecarCommandNamesTheCauseOfBadInput(t *testing.T) {
	t.Parallel()
	binary, err := devcluster.FindBinary()
	testutil.RequireNoError(t, err)
	for arguments, expected := range map[string]string{
		"--engine http://127.0.0.1:1 --listen 0.0.0.0:2":                 "LENGTHWISE_SIDECAR_SECRET is required",
		"--engine https://127.0.0.1:1 --listen 127.0.0.1:2":              "without TLS",
		"--engine 127.0.0.1:1 --listen 127.0.0.1:2":                      "expected http://host:port",
		"--engine http://127.0.0.1:1 --listen 7100":                      "expected host:port",
		"--engine http://127.0.0.1:65535 --listen 127.0.0.1:2 --count 2": "exceed 65535",
	} {
		command := exec.CommandContext(t.Context(), binary, append([]string{"sidecar"}, strings.Fields(arguments)...)...)
		command.Env = append(os.Environ(), "LENGTHWISE_SIDECAR_SECRET=", "LENGTHWISE_SIDECAR_SECRET_FILE=")
		if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("sidecar %s: expected an error with %q, actual %v and %q", arguments, expected, err, output)
		}
	}
}
