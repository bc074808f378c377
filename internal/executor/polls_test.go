package executor

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestLeaderThatIgnoresPollFieldAcknowledgesCommand(t *testing.T) {
	opened, err := store.Open(store.Options{Directory: "/", FS: vfs.NewMem(), ShardCount: 1})
	testutil.RequireNoError(t, err)
	defer opened.Close()
	id := request.NewID(0, time.Now())
	command := buildPollCommand(&request.Summary{Id: id[:], Serial: 1}, true)
	command.Poll = nil
	testutil.ExpectEqual(t, "cancelled ID", request.ID{}, request.ID(command.GetCancel().GetId()))
	shardLeader := &leader{ctx: t.Context(), service: &Service{name: "local"}, state: opened.GetShards()[0]}
	testutil.ExpectEqual(t, "reply status", ReplyStatus_OK, shardLeader.executeCommand(t.Context(), "peer", command).Status)
}
