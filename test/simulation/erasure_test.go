package simulation

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// erasureBound is the documented time from a deletion, or from the end of a request with store: false, until no file has its data.
const erasureBound = 10 * time.Minute

// listFilesWith returns the files of all replicas that contain text.
func (c *cluster) listFilesWith(text string) (paths []string) {
	for _, r := range c.replicas {
		testutil.VisitFiles(c.t, r.files.CrashClone(vfs.CrashCloneCfg{}), dataDirectory, func(path, content string) {
			if strings.Contains(content, text) {
				paths = append(paths, r.Name+":"+path)
			}
		})
	}
	return paths
}

// encodeWords returns consecutive tokens as a checkpoint stores them. A single word also occurs in other replies.
func encodeWords(words []string) string {
	var output request.Output
	for _, word := range words {
		output = output.Append(request.TextEvent, []byte(" "+word))
	}
	return string(output)
}

func (r *replica) countBodyBytes() int {
	return len(strings.Join(testutil.ReadFiles(r.cluster.t, r.files, bodyDirectory), ""))
}

func TestDeletedAndUnstoredDataLeavesEveryDisk(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		keptID := gjson.GetBytes(c.createResponse(leader, `"input":"kept","max_output_tokens":16`).body, "id").Str
		secrets := map[string]string{}
		var deletedIDs []string
		for _, isStored := range []bool{true, false} {
			for _, padding := range []string{"", buildLargePrompt()} {
				name := fmt.Sprintf("request of %d bytes with store=%t", len(padding), isStored)
				prompt, instructions := rand.Text(), rand.Text()
				// The reply outlasts a checkpoint.
				reply := c.createResponse(follower, fmt.Sprintf(`"store":%t,"input":%q,"instructions":%q,%s`,
					isStored, prompt+padding, instructions, simtext.Reply{Nonce: uint64(100 + len(secrets)), TokenCount: 250}.AppendField(nil)))
				if secrets["instructions of a "+name] = instructions; padding == "" {
					secrets["prompt of a "+name] = prompt
				}
				time.Sleep(10 * time.Second)
				words := strings.Fields(gjson.GetBytes(reply.body, "output.0.content.0.text").Str)
				secrets["reply to a "+name] = encodeWords(words[1:5])
				if len(c.listFilesWith(encodeWords(words[1:5]))) < len(c.replicas) { // A checkpoint fell between these words.
					secrets["reply to a "+name] = encodeWords(words[10:14])
				}
				if isStored {
					deletedIDs = append(deletedIDs, reply.requestID)
				}
			}
		}
		for name, secret := range secrets {
			testutil.ExpectInRange(c.t, "files with the "+name+" at first", len(c.replicas), 100, len(c.listFilesWith(secret)))
		}
		testutil.ExpectInRange(c.t, "bytes of large prompts at first", 40_000, 100_000, follower.countBodyBytes())
		for _, id := range deletedIDs {
			c.requireStatus(httpCall{method: http.MethodDelete, address: leader.Listen, path: requestsPath + id}, http.StatusOK)
		}

		time.Sleep(erasureBound)
		for name, secret := range secrets {
			testutil.ExpectEqual(c.t, "files with the "+name, "", strings.Join(c.listFilesWith(secret), " "))
		}
		for _, r := range c.replicas {
			testutil.ExpectEqual(c.t, "bytes of large prompts on "+r.Name, 0, r.countBodyBytes())
			c.createResponse(r, fmt.Sprintf(`"input":"next","max_output_tokens":16,"previous_response_id":%q`, keptID))
		}
	})
}
