package simulation

import (
	"bytes"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestResultDamagedOnEveryReplicaEndsInExplicitError(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		submission := leader.buildKeyedRequest()
		id := c.requireStatus(submission, http.StatusOK).requestID
		time.Sleep(time.Minute)
		for _, r := range c.replicas {
			r.corruptResult(id)
		}
		read := httpCall{address: leader.Listen, path: requestsPath + id}
		c.requireStatus(read, http.StatusServiceUnavailable) // This read starts the repair.
		for _, delay := range []time.Duration{5 * time.Second, 5 * time.Minute} {
			time.Sleep(delay)
			for _, r := range c.replicas {
				// The damaged record names the request's caller, so nobody may delete the request.
				for _, path := range []string{read.path, "/v1/responses/" + id} {
					c.requireStatus(httpCall{method: http.MethodDelete, address: r.Listen, path: path}, http.StatusServiceUnavailable)
				}
				for _, call := range []httpCall{read, submission} {
					call.address = r.Listen
					body := c.requireStatus(call, http.StatusGone).body
					testutil.ExpectEqual(c.t, "the code is result_lost", true, bytes.Contains(body, []byte("result_lost")))
				}
			}
		}
	})
}

func TestResultIsNotLostWhileIntactReplicaIsDown(t *testing.T) {
	runScript(t, func(c *cluster, leader, intact *replica) {
		id := c.requireStatus(leader.buildShortRequest(), http.StatusOK).requestID
		time.Sleep(time.Minute)
		intact.stopInOrder()
		for _, r := range c.replicas {
			if r != intact {
				r.corruptResult(id)
			}
		}
		read := httpCall{address: leader.Listen, path: requestsPath + id}
		for range 2 {
			c.requireStatus(read, http.StatusServiceUnavailable)
			time.Sleep(30 * time.Second)
		}
		intact.startProcess()
		time.Sleep(2 * time.Minute)
		c.requireStatus(read, http.StatusOK)
	})
}
