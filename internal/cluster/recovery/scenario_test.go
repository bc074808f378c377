package recovery

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"lengthwise/internal/testing/testutil"
)

// scenario is shard 0 of replica 1.
type scenario struct {
	t       *testing.T
	machine *Machine
	view    View
}

// TestScenarios runs the scripts in testdata. Each "run" starts replica 1 with the arguments of parseReport and
// parseOptions, and prints every command with its result. applyCommand defines the commands. The flag -rewrite updates
// the expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			s := &scenario{t: t}
			s.startReplica(data)
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				command, arguments, err := datadriven.ParseLine(strings.TrimSpace(line))
				testutil.RequireNoError(t, err)
				result := s.applyCommand(&datadriven.TestData{Pos: data.Pos, Cmd: command, CmdArgs: arguments})
				fmt.Fprintf(&output, "%s: %s\n", strings.TrimSpace(line), result)
			}
			return output.String()
		})
	})
}

func (s *scenario) startReplica(data *datadriven.TestData) {
	own := s.parseReport(data, 1, []uint64{1, 2, 3})
	s.machine = New(s.parseOptions(data))
	s.view = View{Own: own, CommittedRevision: own.Revision, KnownIDs: own.LatestVoters, IsForced: data.HasArg("forced")}
	data.MaybeScanArgs(s.t, "known", &s.view.KnownIDs)
}

func (s *scenario) parseOptions(data *datadriven.TestData) Options {
	options := Options{ShardCount: 1, Incarnation: 99, AssumeIntactLog: data.HasArg("assume-intact")}
	// marker=(LINEAGE,INCARNATION,SEQUENCE) log-end=(INCARNATION,SEQUENCE,CONTINUED)
	marker, end := []uint64{0, 0, 0}, []uint64{6, 100, 0}
	data.MaybeScanArgs(s.t, "marker", &marker)
	data.MaybeScanArgs(s.t, "log-end", &end)
	if options.Marker = (Marker{marker[0], marker[1], marker[2]}); !data.HasArg("empty") {
		options.LogEnd = LogEnd{end[0], end[1], end[2]}
	}
	data.MaybeScanArgs(s.t, "token", &options.Token.Value)
	data.MaybeScanArgs(s.t, "holders", &options.Token.Holders)
	data.MaybeScanArgs(s.t, "age", &options.Token.Age)
	return options
}

// parseReport defaults to a recovered replica whose log ends at index 10 of term 1.
func (s *scenario) parseReport(data *datadriven.TestData, id uint64, voters []uint64) Report {
	report := Report{
		ID: id, Time: s.view.Now, IsInitialized: !data.HasArg("empty"), CommittedVoters: voters,
		IsRecovering: data.HasArg("recovering") || data.HasArg("empty"),
	}
	report.IsAnyShardRecovering = report.IsRecovering || data.HasArg("other-shard-recovering")
	if report.IsInitialized {
		report.Last = s.parsePosition(data)
	}
	if data.MaybeScanArgs(s.t, "voters", &report.CommittedVoters); data.HasArg("no-cluster") {
		report.CommittedVoters = nil
	}
	report.Term, report.LatestVoters = report.Last.Term, report.CommittedVoters
	data.MaybeScanArgs(s.t, "latest-voters", &report.LatestVoters)
	data.MaybeScanArgs(s.t, "term", &report.Term)
	data.MaybeScanArgs(s.t, "revision", &report.Revision)
	data.MaybeScanArgs(s.t, "token", &report.Token)
	data.MaybeScanArgs(s.t, "lineage", &report.LineageID)
	return report
}

func (s *scenario) parsePosition(data *datadriven.TestData) Position {
	last := []uint64{1, 10}
	data.MaybeScanArgs(s.t, "last", &last)
	return Position{last[0], last[1]}
}

func (s *scenario) parseInteger(data *datadriven.TestData, index int) uint64 {
	value, err := strconv.ParseUint(data.CmdArgs[index].Key, 10, 64)
	testutil.RequireNoError(s.t, err)
	return value
}

func (s *scenario) dropReport(id uint64) {
	s.view.Peers = slices.DeleteFunc(s.view.Peers, func(report Report) bool { return report.ID == id })
}

func (s *scenario) applyCommand(data *datadriven.TestData) string {
	switch data.Cmd {
	case "report": // report PEER ARGUMENTS...
		report := s.parseReport(data, s.parseInteger(data, 0), s.view.Own.CommittedVoters)
		s.dropReport(report.ID)
		s.view.Peers, s.view.Own.Revision = append(s.view.Peers, report), max(s.view.Own.Revision, report.Revision)
	case "drop": // drop PEER: it is no longer known to be running.
		s.dropReport(s.parseInteger(data, 0))
	case "wait": // wait DURATION
		duration, err := time.ParseDuration(data.CmdArgs[0].Key)
		testutil.RequireNoError(s.t, err)
		s.view.Now += duration
	case "append": // append last=(TERM,INDEX)
		s.view.Own.Last = s.parsePosition(data)
	case "release":
		if err := s.machine.Release(); err != nil {
			return err.Error()
		}
	case "lineage":
		return fmt.Sprint(s.machine.GetLineageID())
	case "stop": // stop holders=(PEER,...)
		var holders []uint64
		data.MaybeScanArgs(s.t, "holders", &holders)
		return fmt.Sprint("clears marker=", MustClearMarker(s.view.Own.CommittedVoters, holders))
	case "survivors-report":
		s.view.HaveSurvivorsReported = true
	case "vote": // vote last=(TERM,INDEX)
		return fmt.Sprint(s.machine.MayVoteFor(0, s.parsePosition(data)))
	case "add-second-voter":
		return fmt.Sprint(s.machine.MayAddSecondVoter(s.view.Now))
	default:
		return s.applyPeerCommand(data)
	}
	return s.advanceMachine()
}

// applyPeerCommand returns what replica 1 would then confirm to the peer.
func (s *scenario) applyPeerCommand(data *datadriven.TestData) string {
	peerID := s.parseInteger(data, 0)
	switch data.Cmd {
	case "hold-token": // hold-token PEER VALUE
		s.machine.HoldToken(peerID, s.parseInteger(data, 1))
	case "poll", "announce": // poll PEER LINEAGE
		s.machine.RecordLineage(peerID, s.parseInteger(data, 1), data.Cmd == "announce")
		return fmt.Sprintf("confirms lineage=%d", s.machine.ConfirmLineage(peerID))
	case "restart": // restart PEER
		s.machine.RecordRestart(peerID)
	default:
		data.Fatalf(s.t, "unknown command %q", data.Cmd)
	}
	return fmt.Sprintf("confirms token=%d", s.machine.ConfirmToken(peerID))
}

func (s *scenario) advanceMachine() string {
	if !s.machine.IsRecovering() {
		return "recovered"
	}
	result := "waits"
	if decision := s.machine.Advance(0, &s.view); decision.IsSufficient {
		floor := s.machine.shards[0].floor
		result = fmt.Sprintf("sufficient, term=%d floor=(%d,%d)", decision.Term, floor.Term, floor.Index)
	}
	if s.machine.RecordPosition(0, s.view.Own.Last) {
		result += ", recovered"
	}
	return result
}
