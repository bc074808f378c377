package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// stagingModel adds the records of the request with serial 1 to a log, and predicts what its readers see.
type stagingModel struct {
	testLog
	attempt         uint32
	isStaging       bool
	visible, staged []string
}

func (model *stagingModel) addToken(text string) {
	var outputs request.Outputs
	events := request.Output(nil).Append(request.TextEvent, []byte(text))
	outputs.Append(request.Fragment{Serial: 1, Attempt: model.attempt, TokenCount: 1, Events: events})
	if model.add(&request.Record{Operation: &request.Record_Outputs{Outputs: &outputs}}); model.isStaging {
		model.staged = append(model.staged, text)
	} else {
		model.visible = append(model.visible, text)
	}
}

func (model *stagingModel) toggleStaging() {
	var visible request.Output
	for _, text := range model.visible {
		visible = visible.Append(request.TextEvent, []byte(text))
	}
	model.add(&request.Record{Operation: &request.Record_Stage{Stage: &request.Stage{
		Serial: 1, Attempt: model.attempt, ByteOffset: uint64(len(visible)), IsComplete: model.isStaging,
	}}})
	model.isStaging, model.visible, model.staged = !model.isStaging, append(model.visible, model.staged...), nil
}

func (model *stagingModel) restartAttempt() {
	model.add(&request.Record{Operation: &request.Record_Stop{Stop: &request.Stop{Serial: 1, Attempt: model.attempt}}})
	model.attempt, model.isStaging, model.staged = model.attempt+1, false, nil
	model.add(&request.Record{Operation: &request.Record_Start{Start: &request.Start{Serial: 1, Attempt: model.attempt}}})
}

// restartReply also discards the visible output.
func (model *stagingModel) restartReply() {
	var visible request.Output
	for _, text := range model.visible {
		visible = visible.Append(request.TextEvent, []byte(text))
	}
	model.add(&request.Record{Operation: &request.Record_Stop{Stop: &request.Stop{Serial: 1, Attempt: model.attempt}}})
	model.add(&request.Record{Operation: &request.Record_Restart{Restart: &request.Restart{
		Serial: 1, Attempt: model.attempt, ByteCount: uint64(len(visible)),
	}}})
	model.visible = nil
	model.restartAttempt()
}

func (model *stagingModel) finishRequest(failure *request.Failure) {
	model.add(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
		Serial: 1, Attempt: model.attempt, Result: &request.Result{Failure: failure}, ResultRetention: testResultRetention,
	}}})
	if failure == nil {
		model.visible = append(model.visible, model.staged...)
	}
}

func TestReadersSeeOnlyPublishedOutputAcrossCheckpointsRestartsAndRepairs(t *testing.T) {
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			random, model := rand.New(rand.NewPCG(seed, 0)), stagingModel{attempt: 1}
			replica, peer, id := newTestReplica(t), newTestReplica(t), model.addAccept("")
			replica.setPeers(peer)
			peer.catchUp(&model.testLog)
			subscription, err := peer.Subscribe(testCaller, id)
			testutil.RequireNoError(t, err)
			defer subscription.Close()
			verifyViews := func() {
				for _, verified := range []*testReplica{replica, peer} {
					if verified.catchUp(&model.testLog); random.IntN(4) == 0 {
						verified.writeDurableCheckpoint()
					}
				}
				view, err := subscription.Read()
				if random.IntN(3) == 0 { // Between its reads, replica buffers and evicts the output.
					view, err = replica.readView(id)
				}
				testutil.RequireNoError(t, err)
				testutil.ExpectEqual(t, "text", strings.Join(model.visible, ""), openai.ExtractText(view.Output))
				testutil.ExpectEqual(t, "token count", len(model.visible), view.TokenCount)
			}
			for step := range 100 {
				switch random.IntN(12) {
				case 0, 1:
					model.toggleStaging()
				case 2:
					model.restartAttempt()
				case 3:
					replica.losePower()
				default:
					if seed >= 12 && step%25 == 20 {
						model.restartReply()
					}
					model.addToken(fmt.Sprint(" ", step))
				}
				verifyViews()
			}
			model.finishRequest([]*request.Failure{nil, {Code: "cancelled"}}[seed%2])
			verifyViews()
			replica.writeDurableCheckpoint()
			replica.removePacks()
			time.Sleep(packfile.ScrubInterval + time.Minute)
			replica.expectText(id, strings.Join(model.visible, ""))
		})
	}
}

func TestReadersOfResultWithDiscardedOutputShareOneCopy(t *testing.T) {
	model, replica := stagingModel{attempt: 1}, newTestReplica(t)
	id := model.addAccept("")
	model.toggleStaging()
	model.addToken("discarded")
	model.restartAttempt()
	model.addToken(strings.Repeat("a", minSharedBytes))
	model.finishRequest(nil)
	replica.applyAndCheckpoint(&model.testLog)
	first, err := replica.readView(id)
	testutil.RequireNoError(t, err)
	second, err := replica.readView(id)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "the outputs share their memory", true, &first.Output[0] == &second.Output[0])
}
