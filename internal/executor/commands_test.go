package executor

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/request"
)

// Each peer call has its own goroutine, so a command can run after its own repetition.
func TestFindDuplicateRecognizesOvertakenCommand(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "/", FS: vfs.NewMem(), ShardCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	id := request.NewID(0, time.Now())
	accept := &request.Accept{Id: id[:], Spec: &request.Spec{}}
	shardLeader := &leader{service: &Service{name: "local"}, state: opened.GetShards()[0]}
	entry := &request.Entry{Records: []*request.Record{{Operation: &request.Record_Accept{Accept: accept}}}}
	if err := shardLeader.state.Apply(1, 1, transport.MustMarshal(entry)); err != nil {
		t.Fatal(err)
	}
	actual, err := shardLeader.findDuplicate("peer", &Command{Operation: &Command_Submit{Submit: accept}})
	if err != nil || !bytes.Equal(actual, accept.Id) {
		t.Errorf("findDuplicate with repeated=false: id=%x, error=%v, expected id=%x", actual, err, accept.Id)
	}
}
