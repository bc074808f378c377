package proxy

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/api"
	"lengthwise/internal/api/directory"
	"lengthwise/internal/partition/selection"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// startPartitions makes each of the three replicas a partition, and starts a proxy that knows that.
func (f *fixture) startPartitions(pools map[string]directory.Pool) {
	view := &directory.Directory{Pools: pools, KeyLayout: []byte(request.KeyLayout("").WithState(2, request.MemberActive))}
	for index, replica := range f.replicas {
		view.Members = append(view.Members, directory.Member{ID: replica.memberIDs[0], Address: replica.getAddress()})
		view.Partitions = append(view.Partitions, directory.Partition{Leaders: []int{index, index}})
	}
	f.directory.Store(view)
	f.handle = func(_ *mockReplica, writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(directory.CallerHeader, "team")
	}
	f.startProxy()
	f.fetchChat()
}

// fetchHome posts body, and returns the home that its key names, after checking that the call went there.
func (f *fixture) fetchHome(urlPath, body string) uint8 {
	f.t.Helper()
	outgoing, _ := http.NewRequest(http.MethodPost, "http://proxy:8080"+urlPath, strings.NewReader(body))
	outgoing.Header.Set("Authorization", authorization)
	response, err := f.client.Do(outgoing)
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, response.Body.Close())
	calls := f.listCalls(urlPath)
	received := calls[len(calls)-1]
	home, hasHome := request.DigestKey("team", received.header.Get(idempotencyKeyHeader)).GetPreferredHome()
	testutil.ExpectEqual(f.t, "key names a home", true, hasHome)
	testutil.ExpectEqual(f.t, "replica", f.replicas[home].name, received.replicaName)
	return home
}

func TestKeyNamesAReadyPartitionThatHasTheModel(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startPartitions(map[string]directory.Pool{"whole": {SlotCounts: []int{0, 8}}, "divided": {SlotCounts: []int{8, 8, 8}}})
		f.replicas[0].isUnready.Store(true)
		time.Sleep(2 * time.Second)
		homes := map[uint8]bool{}
		for range 40 {
			testutil.ExpectEqual(f.t, "home", 1, f.fetchHome(chatPath, `{"model":"whole"}`))
			homes[f.fetchHome(chatPath, `{"model":"divided"}`)] = true
		}
		testutil.ExpectEqual(f.t, "homes", "map[1:true 2:true]", fmt.Sprint(homes))
	})
}

func TestKeyNamesThePartitionThatHasThePrefix(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startPartitions(map[string]directory.Pool{"sim": {SlotCounts: []int{8, 8, 8}, HasCache: true}})
		candidates := []selection.Candidate{{Number: 0, SlotCount: 8}, {Number: 1, SlotCount: 8}, {Number: 2, SlotCount: 8}}
		for index := range 12 {
			body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d%s"}]}`, index, strings.Repeat(" word", 200))
			spec, _ := api.DescribePrompt(chatPath, "team", []byte(body))
			expected := selection.SelectByAffinity(candidates, spec.AffinityKey, spec.AffinityKey).Number
			testutil.ExpectEqual(f.t, "home of a conversation", expected, f.fetchHome(chatPath, body))

			previousID := request.NewPartitionID(uint8(index%3), 0, time.Now()).String()
			body = fmt.Sprintf(`{"model":"sim","input":"more","previous_response_id":%q}`, previousID)
			testutil.ExpectEqual(f.t, "home of a later turn", uint8(index%3), f.fetchHome("/v1/responses", body))
		}
	})
}
