package simulation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/tidwall/gjson"

	"lengthwise/internal/tools/simtext"
)

const (
	keysPerRound   = 8
	clientsPerKey  = 3
	callsPerClient = 6

	// These parameters rule out a continuation, from the start or from the fifth token.
	twoChoices = `"n":2,`
	toolCall   = `"tools":[{"type":"function","function":{"name":"search"}}],"sim_tool_call_after":5,`
)

// operationLog holds the history of every contended key.
type operationLog struct{ keys []*contendedKey }

// contendedKey is an idempotency key on which several clients operate at once, through random replicas.
type contendedKey struct {
	cluster *cluster
	reply   simtext.Reply
	// parameters holds further members of the request body, each followed by a comma.
	parameters string

	mutex sync.Mutex
	// requestID is empty until a client has received it.
	requestID  string
	operations []porcupine.Operation
}

func (c *cluster) startContendingClients(seed uint64) {
	random := newRandom(seed)
	for range keysPerRound {
		key := &contendedKey{cluster: c, reply: simtext.Reply{Nonce: random.Uint64(), TokenCount: 1 + random.IntN(40)}}
		key.parameters = drawElement(random, "", "", twoChoices, toolCall)
		c.operations.keys = append(c.operations.keys, key)
		delay, maxGap := drawDuration(random, roundDuration*3/4), drawElement(random, 5*time.Millisecond, 100*time.Millisecond, time.Second)
		for range clientsPerKey {
			clientRandom := newRandom(random.Uint64())
			c.clients.Go(func() {
				time.Sleep(delay)
				for range callsPerClient {
					key.performCall(clientRandom)
					time.Sleep(drawDuration(clientRandom, maxGap))
				}
			})
		}
	}
}

// drawCall returns a call and the effects that it has if it reaches the cluster.
func (key *contendedKey) drawCall(random *rand.Rand) (httpCall, []step) {
	key.mutex.Lock()
	defer key.mutex.Unlock()
	path := requestsPath + key.requestID
	switch choice := random.IntN(10); {
	case choice < 3 || key.requestID == "":
		bodyIndex := drawElement(random, 0, 0, 0, 1)
		body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"body %d"}],%s%s}`, bodyIndex, key.parameters, key.reply.AppendField(nil))
		call := httpCall{method: http.MethodPost, path: chatPath, body: body, idempotencyKey: fmt.Sprint("key-", key.reply.Nonce)}
		return call, []step{{kind: stepSubmit, bodyIndex: bodyIndex}}
	case choice == 3:
		return httpCall{method: http.MethodPost, path: path + "/cancel"}, []step{{kind: stepCancel}}
	case choice == 4:
		return httpCall{method: http.MethodDelete, path: path}, []step{{kind: stepCancel}, {kind: stepErase}}
	default:
		return httpCall{method: http.MethodGet, path: path}, nil
	}
}

func (key *contendedKey) performCall(random *rand.Rand) {
	call, steps := key.drawCall(random)
	call.address = drawElement(random, key.cluster.listEntries()...).Listen
	callTime := time.Now()
	reply, err := key.cluster.sendCall(call, callTimeout)
	description := fmt.Sprintf("%s to %s: %s %s%s: status=%d", formatTime(callTime), formatTime(time.Now()), call.method, call.address, call.path, reply.statusCode)
	// A call without a definite reply may take effect at any later time.
	returnTime := int64(math.MaxInt64)
	if err == nil && reply.statusCode != http.StatusServiceUnavailable {
		returnTime, steps = time.Now().UnixNano(), interpretReply(call, steps, reply)
	}
	key.mutex.Lock()
	defer key.mutex.Unlock()
	for _, input := range steps {
		if input.kind == stepAccepted {
			key.requestID = input.id
		}
		key.operations = append(key.operations, porcupine.Operation{Input: input, Output: description, Call: callTime.UnixNano(), Return: returnTime})
	}
}

// interpretReply returns the steps that a definite reply claims.
func interpretReply(call httpCall, effects []step, reply httpReply) []step {
	isSubmission := call.idempotencyKey != ""
	switch {
	case reply.statusCode == http.StatusGone && call.method == http.MethodDelete:
		return []step{{kind: stepGone}}
	case reply.statusCode == http.StatusGone:
		return append(effects, step{kind: stepGone})
	case reply.statusCode == http.StatusUnprocessableEntity && isSubmission:
		return []step{{kind: stepConflict, bodyIndex: effects[0].bodyIndex}}
	case reply.statusCode != http.StatusOK:
		return []step{{kind: stepAbsent}}
	case isSubmission:
		return []step{{kind: stepAccepted, bodyIndex: effects[0].bodyIndex, id: reply.requestID}}
	case call.method == http.MethodDelete:
		return effects
	}
	fields := gjson.GetManyBytes(reply.body, "status", "error.code", "output_text")
	status, errorCode, text := fields[0].String(), fields[1].String(), fields[2].String()
	if status == "completed" || status == "failed" {
		return append(effects, step{kind: stepResult, text: text, result: status + ":" + errorCode})
	}
	return append(effects, step{kind: stepLive, text: text})
}

func (log *operationLog) countOperations() (operationCount int) {
	for _, key := range log.keys {
		operationCount += len(key.operations)
	}
	return operationCount
}

func (log *operationLog) checkLinearizable(t *testing.T) {
	for _, key := range log.keys {
		if porcupine.CheckOperations(keyModel, key.operations) {
			continue
		}
		var text strings.Builder
		for _, operation := range key.operations {
			fmt.Fprintf(&text, "\n%s %+v", operation.Output, operation.Input)
		}
		t.Errorf("violation: history is not linearizable:%s", &text)
	}
}
