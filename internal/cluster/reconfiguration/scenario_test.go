package reconfiguration

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"lengthwise/internal/cluster/replication/schema"
)

// scenario is a Cluster of two shards, in which every proposal commits at once.
type scenario struct {
	shards    [2]*schema.Membership
	addresses *AddressBook
	// conditions holds pairs such as "down a".
	conditions map[string]bool
}

func (s *scenario) GetDecidedMembership() *schema.Membership { return s.shards[0] }
func (s *scenario) GetShardCount() int                       { return len(s.shards) }
func (s *scenario) IsReachable(name string) bool             { return !s.conditions["down "+name] }
func (s *scenario) MayPromote(_ int, name string) bool       { return !s.conditions["lagging "+name] }
func (s *scenario) DelaysRemoval(name string) bool           { return s.conditions["busy "+name] }

func (s *scenario) GetShardMembership(shard int) (*schema.Membership, bool) {
	return s.shards[shard], !s.conditions[fmt.Sprint("stale ", shard)]
}

// TestScenarios runs the scripts in testdata. Each "run" starts with the voters a, b and c, and prints every command
// with its result. applyCommand defines the commands. The flag -rewrite updates the expected output.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			founders := parseMembership([]string{"a", "b", "c"})
			s := &scenario{[2]*schema.Membership{founders, founders}, NewAddressBook(founders), map[string]bool{}}
			s.addresses.RecordMembership(founders, false)
			var output strings.Builder
			for line := range strings.Lines(data.Input) {
				fields := strings.Fields(line)
				fmt.Fprintf(&output, "%s: %s\n", strings.TrimSpace(line), s.applyCommand(t, fields[0], fields[1:]))
			}
			return output.String()
		})
	})
}

// parseMember takes NAME or NAME@ADDRESS. The default address is the name.
func parseMember(text string) *schema.Member {
	name, address, _ := strings.Cut(text, "@")
	return &schema.Member{Name: name, PeerAddress: cmp.Or(address, name)}
}

func parseMembership(texts []string) *schema.Membership {
	membership := &schema.Membership{}
	for _, text := range texts {
		membership.Members = append(membership.Members, parseMember(text))
	}
	return membership
}

func (s *scenario) applyCommand(t *testing.T, command string, arguments []string) string {
	switch command {
	case "add", "remove": // add MEMBER
		change := &schema.MembershipChange{Member: parseMember(arguments[0]), Remove: command == "remove"}
		if err := CheckChange(s, s.addresses, change); err != nil {
			return err.Error()
		} else if IsComplete(s, change) {
			return "complete"
		}
		return s.commitStep(0, PlanDecision(s, s.shards[0], change))
	case "converge": // converge SHARD
		shard := slices.Index([]string{"0", "1"}, arguments[0])
		return s.commitStep(shard, PlanConvergence(s, shard, s.shards[shard]))
	case "set", "clear": // set down|lagging|busy NAME, or set stale SHARD
		s.conditions[strings.Join(arguments, " ")] = command == "set"
		return "ok"
	case "configure": // configure MEMBER...
		s.addresses.RecordConfiguration(parseMembership(arguments))
		return s.formatAddresses()
	case "store", "replay": // store MEMBER...: shard 0 has these members. A recovering replica replays them.
		s.shards[0] = parseMembership(arguments)
		ambiguousNames := s.addresses.RecordMembership(s.shards[0], command == "replay")
		return fmt.Sprint(s.formatAddresses(), ", ambiguous ", ambiguousNames)
	}
	t.Fatalf("unknown command %q", command)
	return ""
}

func (s *scenario) commitStep(shard int, step Step) string {
	if step.Next == nil {
		return "no step"
	}
	s.shards[shard] = step.Next
	result := fmt.Sprint("revision=", step.Next.Revision)
	for _, member := range step.Next.Members {
		if result += " " + member.Name; member.Learner {
			result += "(learner)"
		}
		if member.Leaving {
			result += "(leaving)"
		}
	}
	if step.RemovedName != "" {
		result += ", removes " + step.RemovedName
	}
	return result
}

func (s *scenario) formatAddresses() string {
	var addresses []string
	for _, member := range s.shards[0].Members {
		addresses = append(addresses, member.Name+"@"+s.addresses.ResolveMember(member).PeerAddress)
	}
	return strings.Join(addresses, " ")
}
