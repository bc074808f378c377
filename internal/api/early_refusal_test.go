package api

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/request"
	"lengthwise/internal/telemetry"
	"lengthwise/internal/testing/testutil"
)

// saturatedFixture is a server with the API key "secret", whose gate refuses every submission at once.
type saturatedFixture struct {
	*fixture
	// handlerCallCount counts the requests that net/http has passed on.
	handlerCallCount atomic.Int64
	observations     chan telemetry.Observation
	// endSaturation returns once the gate admits submissions again.
	endSaturation func()
}

func runSaturated(t *testing.T, test func(*saturatedFixture)) { runSaturatedWithTLS(t, nil, test) }

func runSaturatedWithTLS(t *testing.T, config *tls.Config, test func(*saturatedFixture)) {
	synctest.Test(t, func(t *testing.T) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var isFrozen atomic.Bool
		gate := overload.NewGate(func() time.Duration {
			if time.Sleep(5 * time.Millisecond); isFrozen.Load() { // Without samples, no waiter expires.
				<-ctx.Done()
			}
			return time.Second
		}, func() time.Duration { return 0 })
		workers.Go(func() { gate.Run(ctx) })
		s := &saturatedFixture{observations: make(chan telemetry.Observation, 100)}
		s.fixture = newFixture(t, Options{
			Gate: gate, TLS: config, APIKeys: map[string]string{"secret": "alice"},
			Observer: func(observation telemetry.Observation) { s.observations <- observation },
		})
		defer s.client.CloseIdleConnections()
		s.backend.onSubmit = completeImmediately
		s.server.httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
			s.handlerCallCount.Add(1)
			s.server.routeRequest(writer, httpRequest)
		})
		const activeCount = 100
		for range activeCount {
			testutil.RequireNoError(t, gate.Enter(ctx, overload.Peer))
		}
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "result", overload.ErrSaturated, gate.Enter(ctx, overload.Client))
		isFrozen.Store(true)
		loadContext, stopLoad := context.WithCancel(ctx)
		for range activeCount {
			workers.Go(func() { _ = gate.Enter(loadContext, overload.Client) }) // It fills the queue.
		}
		synctest.Wait()
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) // Consecutive calls then have one Date.
		s.endSaturation = func() {
			stopLoad()
			synctest.Wait()
			for range activeCount {
				gate.Leave(overload.Peer)
			}
		}
		test(s)
	})
}

func (s *saturatedFixture) storeKey(key string) {
	parsed, err := completionProtocol{endpoint: request.Endpoint_CHAT}.ParseRequest([]byte(chatBody), ParseOptions{})
	testutil.RequireNoError(s, err)
	spec := parsed.Chat.BuildSpec("alice")
	spec.Fingerprint = parsed.Fingerprint
	_, err = s.backend.Submit(s.Context(), spec, key)
	testutil.RequireNoError(s, err)
}

func buildRawSubmission(path string, headers ...string) string {
	headers = append(headers, "Host: gateway", fmt.Sprintf("Content-Length: %d", len(chatBody)))
	return "POST " + path + " HTTP/1.1\r\n" + strings.Join(headers, "\r\n") + "\r\n\r\n" + chatBody
}

// rawClient is one connection.
type rawClient struct {
	t *testing.T
	net.Conn
	reader *bufio.Reader
}

func (f *fixture) openRawClient() rawClient {
	connection := f.sendRawBytes("")
	return rawClient{f.T, connection, bufio.NewReader(connection)}
}

// sendParts writes each part once the server has read the one before, and returns the next response.
func (client rawClient) sendParts(parts ...string) exchange {
	for _, part := range parts {
		_, err := io.WriteString(client, part)
		testutil.RequireNoError(client.t, err)
		synctest.Wait()
	}
	response, err := http.ReadResponse(client.reader, nil) //nolint:bodyclose // The connection is closed.
	testutil.RequireNoError(client.t, err)
	return exchange{client.t, response.StatusCode, response.Header, response.Body}
}

const secretHeader = "Authorization: Bearer secret"

func TestEarlyRefusalEqualsRefusalOfHandler(t *testing.T) {
	runSaturated(t, func(s *saturatedFixture) {
		for _, route := range screenedRoutes {
			var descriptions [2]string
			for index, header := range []string{"Accept: */*", "Content-Encoding: identity"} {
				callCount := s.handlerCallCount.Load()
				path := strings.TrimPrefix(route.pattern, "POST ")
				submission := buildRawSubmission(path, secretHeader, "Idempotency-Key: a", header)
				response := s.openRawClient().sendParts(submission)
				body := response.readBody(http.StatusTooManyRequests)
				testutil.ExpectEqual(s, "calls of the handler", int64(index), s.handlerCallCount.Load()-callCount)
				for _, name := range []string{"Retry-After", "Retry-After-Ms"} {
					testutil.ExpectEqual(t, "presence of "+name, true, response.header.Get(name) != "")
					response.header.Del(name)
				}
				descriptions[index] = fmt.Sprintf("%v %s %+v", response.header, body, <-s.observations)
			}
			testutil.ExpectEqual(t, "early refusal of "+route.pattern, descriptions[1], descriptions[0])
		}
	})
}

func TestEarlyRefusalWorksAboveTLS(t *testing.T) {
	serverConfig, clientConfig := createTLSConfigs()
	runSaturatedWithTLS(t, serverConfig, func(s *saturatedFixture) {
		connection := tls.Client(s.sendRawBytes(""), clientConfig)
		client, submission := rawClient{s.T, connection, bufio.NewReader(connection)}, buildRawSubmission(chatPath, secretHeader)
		client.sendParts(submission).readBody(http.StatusTooManyRequests)
		client.sendParts(submission[:40], submission[40:]).readBody(http.StatusTooManyRequests)
		testutil.ExpectEqual(s, "calls of the handler", 0, s.handlerCallCount.Load())
		s.endSaturation()
		client.sendParts(submission).readBody(http.StatusOK)
		client.sendParts(submission[:40]).readBody(http.StatusRequestTimeout)
		cleartext := s.openRawClient().sendParts(submission).readBody(http.StatusBadRequest)
		testutil.ExpectEqual(s, "mention of HTTPS in "+cleartext, true, strings.Contains(cleartext, "HTTPS"))
	})
}

func TestEarlyRefusalOverHTTP2EqualsRefusalOfHandler(t *testing.T) {
	runSaturated(t, func(s *saturatedFixture) {
		enableClientHTTP2(s.client)
		s.storeKey("stored")
		sendPost := func(path string, headers ...string) exchange {
			return s.sendPost(path, chatBody, append(headers, "X-Api-Key: secret")...)
		}
		for _, route := range screenedRoutes {
			var descriptions []string
			for _, header := range [][]string{{"Content-Encoding: identity"}, {"Idempotency-Key: a"}, {}} {
				response := sendPost(route.path, header...)
				body := response.readBody(http.StatusTooManyRequests)
				isEarly := response.header.Get("Content-Length") == ""
				testutil.ExpectEqual(s, fmt.Sprint("early refusal with ", header), len(descriptions) > 0, isEarly)
				for _, name := range []string{"Retry-After", "Retry-After-Ms"} {
					testutil.ExpectEqual(s, "presence of "+name, true, response.header.Get(name) != "")
					response.header.Del(name)
				}
				response.header.Del("Content-Length")
				observation := <-s.observations
				observation.StartTime = time.Time{}
				descriptions = append(descriptions, fmt.Sprintf("%v %s %+v", response.header, body, observation))
				testutil.ExpectEqual(s, "refusal of "+route.pattern, descriptions[0], descriptions[len(descriptions)-1])
			}
		}
		for _, key := range []string{"stored", `"stored"`} {
			sendPost(chatPath, "Idempotency-Key: "+key).readBody(http.StatusOK)
		}
		sendPost(chatPath, "Idempotency-Key: a", "Last-Event-ID: 1").readBody(http.StatusBadRequest)
		sendPost(chatPath, directory.ClusterHeader+": other").readBody(http.StatusServiceUnavailable)
		s.sendPost(chatPath, chatBody, "X-Api-Key: wrong").readBody(http.StatusUnauthorized)
	})
}

func TestEarlyRefusalsKeepConnection(t *testing.T) {
	runSaturated(t, func(s *saturatedFixture) {
		client, submission := s.openRawClient(), buildRawSubmission(chatPath, "x-api-key: secret")
		for index := 1; index < len(submission); index += 7 {
			client.sendParts(submission[:index], submission[index:]).readBody(http.StatusTooManyRequests)
		}
		testutil.ExpectEqual(s, "calls of the handler", 0, s.handlerCallCount.Load())
		client.sendParts(submission + "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n").readBody(http.StatusTooManyRequests)
		client.sendParts().readBody(http.StatusOK)
		client.sendParts(submission).readBody(http.StatusTooManyRequests)
		s.endSaturation()
		time.Sleep(time.Minute) // It exceeds the header timeout, and not the idle timeout.
		client.sendParts(submission).readBody(http.StatusOK)
	})
}

func TestEarlyRefusalSparesStoredKeysAndOtherErrors(t *testing.T) {
	runSaturated(t, func(s *saturatedFixture) {
		s.storeKey("stored")
		for expectedStatus, cases := range map[int][][]string{
			http.StatusOK: {
				{secretHeader, "Idempotency-Key: stored"}, {secretHeader, "IDEMPOTENCY-KEY:stored  "},
				{secretHeader, `Idempotency-Key: "stored"`}, {secretHeader, "Idempotency-Key:\r\n stored"},
				{secretHeader, "Idempotency-Key:\tstored"},
			},
			http.StatusServiceUnavailable: {{secretHeader, directory.ClusterHeader + ": other"}},
			http.StatusUnauthorized:       {{}, {"Authorization: Bearer wrong"}},
			http.StatusBadRequest: {
				{secretHeader, "Idempotency-Key: a", "Idempotency-Key: stored"}, {secretHeader, "Idempotency-Key:"},
				{secretHeader, "Content-Length: 1"},
			},
		} {
			for _, headers := range cases {
				s.openRawClient().sendParts(buildRawSubmission(chatPath, headers...)).readBody(expectedStatus)
			}
		}
		s.backend.err = request.ErrUnavailable
		keyed := buildRawSubmission(chatPath, secretHeader, "Idempotency-Key: stored")
		s.openRawClient().sendParts(keyed).readBody(http.StatusServiceUnavailable)
	})
}

func TestScreenedConnectionTimesOut(t *testing.T) {
	runSaturated(t, func(s *saturatedFixture) {
		submission := buildRawSubmission(chatPath, secretHeader)
		idle := s.openRawClient()
		idle.sendParts(submission).readBody(http.StatusTooManyRequests)
		s.openRawClient().sendParts(submission[:40]).readBody(http.StatusRequestTimeout)
		response := s.openRawClient().sendParts(submission[:len(submission)-1])
		response.assertError(http.StatusRequestTimeout, "body_timeout")
		_, err := idle.reader.ReadByte()
		testutil.ExpectEqual(t, "result of reading the idle connection", io.EOF, err)
	})
}

// FuzzScanHead checks that net/http reads every ordinary submission with the same framing and headers.
func FuzzScanHead(f *testing.F) {
	for _, header := range []string{
		secretHeader, "Idempotency-Key:  a b ", "Transfer-Encoding: chunked", "Transfer-Encoding : chunked",
		"Content-Length: 2", "A: b\nContent-Length: 2", "A: b\r\n c", "A: \x00", ": a", "X-Api-Key:",
	} {
		f.Add(buildRawSubmission(chatPath, header))
	}
	f.Fuzz(func(t *testing.T, text string) {
		head, state := scanHead([]byte(text))
		if state != headOrdinary || len(text) != head.size+head.bodySize {
			return
		}
		parsed, err := http.ReadRequest(bufio.NewReader(strings.NewReader(text)))
		testutil.RequireNoError(t, err)
		body, err := io.ReadAll(parsed.Body)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "body", text[head.size:], string(body))
		key, _, err := parseRetryHeaders(parsed)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "key", key, head.idempotencyKey)
		testutil.ExpectEqual(t, "Authorization", parsed.Header.Get("Authorization"), head.authorization)
		testutil.ExpectEqual(t, "X-Api-Key", parsed.Header.Get("X-Api-Key"), head.apiKey)
	})
}
