package simulation

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/simserver"
)

// loseMajorityUnderLoad destroys a majority of the replicas while one survivor lags, and follows the manual's
// procedure. Requests from that moment may be lost, so it requires only that all replicas agree on each of them.
// The caller checks that the requests from before survive.
func (c *cluster) loseMajorityUnderLoad() {
	random := newRandom(c.Seed + 2)
	replicas := slices.Clone(c.replicas)
	random.Shuffle(
		len(replicas),
		func(left, right int) { replicas[left], replicas[right] = replicas[right], replicas[left] },
	)
	survivors, lost := replicas[:len(replicas)/2], replicas[len(replicas)/2:]
	startTime := time.Now()
	lossTime := startTime.Add(time.Second + drawDuration(random, 3*time.Second))
	c.unreplicatedPeriod = checker.Interval{Start: startTime.Add(-time.Second), End: lossTime.Add(time.Second)}
	c.majorityLossTime = lossTime
	listAcceptedIDs := c.startShortRequests(lossTime)

	time.Sleep(drawDuration(random, time.Until(lossTime)))
	endLag := drawElement(
		random,
		survivors[0].disconnectFromPeers,
		survivors[0].blockOutbound,
		survivors[0].delaySyncs,
	)(
		random,
	)
	time.Sleep(time.Until(lossTime))
	c.logger.Info("LOSING A MAJORITY", "survivor", survivors[0].Name)
	var survivorNames []string
	for _, r := range lost {
		r.eraseDisk(random)
	}
	for _, r := range survivors {
		r.cutPower(random)
		survivorNames = append(survivorNames, r.Name)
	}
	endLag()
	c.forceMembers(survivors, survivorNames)
	for _, r := range lost {
		r.startProcess()
		body, err := json.Marshal(admin.NewMember(r.Replica))
		c.requireNoError(err)
		c.requireNoError(waitUntilSuccess(func() error {
			call := httpCall{method: http.MethodPost, address: survivors[0].Admin, path: membersPath, body: string(body)}
			_, err := c.fetchBody(call, callTimeout)
			return err
		}))
		c.requireNoError(waitUntilSuccess(r.checkReady))
	}
	c.requireNoError(waitUntilSuccess(c.checkSlotsFree))
	c.outages = append(c.outages, checker.Interval{Start: startTime, End: time.Now()})
	for _, requestID := range listAcceptedIDs() {
		c.checkNoError(waitUntilSuccess(func() error { return c.checkSameAnswer(requestID) }))
	}
}

// removeForgottenAttempts omits each continuation whose start only the lost majority had stored. An earlier request
// that nobody reads can still be live then, and its next leader repeats the attempt's number or has a shorter prefix.
func (c *cluster) removeForgottenAttempts(records []simserver.AttemptRecord) []simserver.AttemptRecord {
	return slices.DeleteFunc(slices.Clone(records), func(record simserver.AttemptRecord) bool {
		arrivalTime := time.Unix(0, record.ArrivalTime)
		return record.AttemptNumber > 1 && c.unreplicatedPeriod.Overlaps(arrivalTime, arrivalTime) &&
			slices.ContainsFunc(records, func(later simserver.AttemptRecord) bool {
				return later.RequestID == record.RequestID &&
					later.ArrivalTime > max(record.ArrivalTime, c.majorityLossTime.UnixNano()) &&
					(later.AttemptNumber <= record.AttemptNumber || later.PrefixTokenCount < record.PrefixTokenCount)
			})
	})
}

// forceMembers starts the stopped survivors with --force-members, and restarts them without it.
func (c *cluster) forceMembers(survivors []*replica, names []string) {
	for _, c.forcedMembers = range [][]string{names, nil} {
		for _, r := range survivors {
			r.terminateProcess(nil)
		}
		for _, r := range survivors {
			r.startProcess()
		}
		if c.forcedMembers == nil && len(survivors) > 1 {
			c.requireWaitAndRelease(survivors)
		}
		for _, r := range survivors {
			c.requireNoError(waitUntilSuccess(r.checkReady))
		}
	}
}

// requireWaitAndRelease applies to replicas that have restarted together while their files list stopped ones.
func (c *cluster) requireWaitAndRelease(replicas []*replica) {
	time.Sleep(5 * time.Second)
	for _, r := range replicas {
		c.expectReply(httpCall{address: r.Listen, path: "/readyz"}, http.StatusServiceUnavailable, "waiting for peers")
	}
	call := httpCall{method: http.MethodPost, address: replicas[0].Admin, path: "/admin/v1/release", body: "{}"}
	c.expectReply(call, http.StatusOK, `"was_waiting":true}`)
}

// startShortRequests sends requests until endTime. The returned function waits for the last answer.
func (c *cluster) startShortRequests(endTime time.Time) (listAcceptedIDs func() []string) {
	const arrivalGap = 50 * time.Millisecond
	requestIDs := make([]string, time.Until(endTime)/arrivalGap)
	var clients sync.WaitGroup
	for index := range requestIDs {
		clients.Go(func() {
			time.Sleep(time.Duration(index) * arrivalGap)
			call := c.replicas[index%len(c.replicas)].buildShortRequest()
			if reply, _ := c.sendCall(call, callTimeout); reply.statusCode == http.StatusOK {
				requestIDs[index] = reply.requestID
			}
		})
	}
	return func() []string {
		clients.Wait()
		return slices.DeleteFunc(requestIDs, func(requestID string) bool { return requestID == "" })
	}
}

// checkSameAnswer requires the same result, or 404, on every replica.
func (c *cluster) checkSameAnswer(requestID string) error {
	var expected httpReply
	for index, r := range c.replicas {
		actual, err := c.sendCall(httpCall{address: r.Listen, path: requestsPath + requestID}, callTimeout)
		if err != nil {
			return err
		} else if index == 0 {
			expected = actual
		}
		isDefinite := actual.statusCode == http.StatusOK || actual.statusCode == http.StatusNotFound ||
			c.isExpiry(actual.statusCode)
		if !isDefinite || string(actual.body) != string(expected.body) {
			return fmt.Errorf("%s answers %d %s, expected %s", r.Name, actual.statusCode, actual.body, expected.body)
		}
	}
	return nil
}
