package transport

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/base/nonblocking"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	kindEcho Kind = iota + 1
	kindBlock
)

// testReplica records a Transport's log and peer states.
type testReplica struct {
	*Transport
	recordMutex sync.Mutex
	log         strings.Builder
	states      []PeerState
}

func (r *testReplica) Write(line []byte) (int, error) {
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	return r.log.Write(line)
}

// expectStates checks the distinct states observed since the previous check.
func (r *testReplica) expectStates(t *testing.T, expected ...PeerState) {
	t.Helper()
	r.recordMutex.Lock()
	defer r.recordMutex.Unlock()
	if actual := slices.Compact(r.states); !slices.Equal(actual, expected) {
		t.Errorf("replica %s: expected states %v, actual %v", r.name, expected, actual)
	}
	r.states = nil
}

func startReplica(t *testing.T, network *memnet.Network, name, secret string, peerNames ...string) *testReplica {
	t.Helper()
	listener, err := network.Listen(name + ":1")
	if err != nil {
		t.Fatal(err)
	}
	peers := map[string]string{}
	for _, peerName := range peerNames {
		peers[peerName] = peerName + ":1"
	}
	r := &testReplica{}
	r.Transport, err = New(Options{Name: name, Peers: peers, Secret: secret, Listener: listener,
		Dial: network.NewDialer(name), Logger: slog.New(slog.NewTextHandler(r, nil))})
	if err != nil {
		t.Fatal(err)
	}
	r.WatchPeers(func(_ string, state PeerState) {
		r.recordMutex.Lock()
		defer r.recordMutex.Unlock()
		r.states = append(r.states, state)
	})
	r.HandleCall(kindEcho, echoPayload)
	r.HandleCall(kindBlock, func(ctx context.Context, _ string, _ []byte) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	r.Start()
	t.Cleanup(r.Close)
	return r
}

func echoPayload(_ context.Context, _ string, payload []byte) ([]byte, error) { return payload, nil }

// runPair runs test in a bubble with the connected replicas a and b.
func runPair(t *testing.T, secret string, test func(t *testing.T, network *memnet.Network, a, b *testReplica)) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{Latency: time.Millisecond, Jitter: time.Millisecond})
		a, b := startReplica(t, network, "a", secret), startReplica(t, network, "b", secret, "a")
		a.SetPeers(map[string]string{"b": "b:1"})
		time.Sleep(2 * time.Second)
		a.expectStates(t, Connected)
		b.expectStates(t, Connected)
		test(t, network, a, b)
	})
}

func TestMessagesArriveInOrder(t *testing.T) {
	runPair(t, "", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		const messageCount = 5000
		for _, receiver := range []*testReplica{a, b} {
			received := make(chan uint32, messageCount)
			receiver.HandleMessage(kindEcho, func(_ string, payload []byte) { received <- binary.BigEndian.Uint32(payload) })
			for index := range uint32(messageCount) {
				a.Send(receiver.name, kindEcho, binary.BigEndian.AppendUint32(nil, index))
			}
			for expected := range uint32(messageCount) {
				if actual := <-received; actual != expected {
					t.Fatalf("receiver %s: expected message %d, actual %d", receiver.name, expected, actual)
				}
			}
		}
	})
}

// The sender overwrites its one buffer after each message, on idle and busy connections.
func TestCopiedMessagesArriveIntactAndInOrderWithOthers(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		const messageCount = 300
		buildPayload := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, 1<<(index%19)) }
		for _, receiver := range []*testReplica{a, b} {
			received := make(chan []byte, messageCount)
			receiver.HandleMessage(kindEcho, func(_ string, payload []byte) { received <- payload })
			var buffer []byte
			for index := range messageCount {
				if buffer = append(buffer[:0], buildPayload(index)...); index%5 == 0 {
					a.SendDeferred(receiver.name, kindEcho, bytes.Clone(buffer))
				} else {
					a.SendCopy(receiver.name, kindEcho, buffer)
				}
				clear(buffer)
				time.Sleep(time.Duration(index%3) * burstInterval)
			}
			for index := range messageCount {
				if actual := <-received; !bytes.Equal(actual, buildPayload(index)) {
					t.Fatalf("receiver %s: expected message %d, actual %d bytes of %d", receiver.name, index, len(actual), actual[0])
				}
			}
		}
	})
}

func TestCallEnforcesPayloadLimit(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, _ *memnet.Network, a, _ *testReplica) {
		payload := bytes.Repeat([]byte{7}, MaxPayloadSize+1)
		if reply, err := a.Call(t.Context(), "b", kindEcho, payload[1:]); err != nil || !bytes.Equal(reply, payload[1:]) {
			t.Errorf("expected an echo of MaxPayloadSize bytes, actual %d bytes and error %v", len(reply), err)
		}
		if _, err := a.Call(t.Context(), "b", kindEcho, payload); err == nil || a.Send("b", kindEcho, payload) {
			t.Errorf("expected Call and Send to reject MaxPayloadSize+1 bytes, actual Call error %v", err)
		}
	})
}

func TestCallReportsErrors(t *testing.T) {
	runPair(t, "", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
		for _, to := range []string{"a", "b"} {
			if _, err := a.Call(t.Context(), to, 99, nil); !errors.As(err, new(*RemoteError)) {
				t.Errorf("unknown kind at %s: expected RemoteError, actual %v", to, err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := a.Call(ctx, to, kindBlock, nil); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("blocked handler at %s: expected DeadlineExceeded, actual %v", to, err)
			}
			cancel()
		}
		network.SetSilent("b", true)
		if _, err := a.Call(t.Context(), "b", kindEcho, nil); !errors.Is(err, ErrUnreachable) {
			t.Errorf("silent peer: expected ErrUnreachable, actual %v", err)
		}
	})
}

func TestStreamCarriesData(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		b.HandleStream(kindEcho, func(from string, stream net.Conn) { _, _ = io.WriteString(stream, from) })
		stream, err := a.OpenStream(t.Context(), "b", kindEcho)
		if err != nil {
			t.Fatal(err)
		}
		defer stream.Close()
		if actual, err := io.ReadAll(stream); err != nil || string(actual) != "a" {
			t.Errorf(`expected "a", actual %q and error %v`, actual, err)
		}
	})
}

func TestOneWayPartitionSilencesBothEnds(t *testing.T) {
	for _, duration := range []time.Duration{time.Second, time.Minute} {
		runPair(t, "", func(t *testing.T, network *memnet.Network, a, b *testReplica) {
			network.PartitionOneWay([]string{"a"}, []string{"b"})
			time.Sleep(duration)
			network.Heal()
			time.Sleep(500 * time.Millisecond)
			a.expectStates(t, Silent, Connected)
			b.expectStates(t, Silent, Connected)
		})
	}
}

func TestCrashIsDetectedInMilliseconds(t *testing.T) {
	runPair(t, "", func(t *testing.T, network *memnet.Network, a, b *testReplica) {
		a.Close()
		time.Sleep(10 * time.Millisecond)
		b.expectStates(t, Down)
		startReplica(t, network, "a", "", "b")
		time.Sleep(50 * time.Millisecond)
		b.expectStates(t, Connected)
	})
}

func TestQueueIsBounded(t *testing.T) {
	runPair(t, "", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
		network.SetSilent("b", true)
		payload := make([]byte, 1<<20)
		for size := 0; a.Send("b", kindEcho, payload); size += len(payload) {
			if size > 2*maxQueueSize {
				t.Fatalf("expected at most %d bytes queued or in flight, actual %d", 2*maxQueueSize, size)
			}
		}
		if actual := a.GetStatus()[0].DroppedMessageCount; actual != 1 {
			t.Errorf("expected DroppedMessageCount 1, actual %d", actual)
		}
	})
}

func TestUnlistedReplicaCanConnect(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
		startReplica(t, network, "c", "secret", "a")
		time.Sleep(time.Second)
		if _, err := a.Call(t.Context(), "c", kindEcho, nil); err != nil {
			t.Error(err)
		}
	})
}

func TestSecretMismatchIsLogged(t *testing.T) {
	for _, secret := range []string{"", "other"} {
		runPair(t, "secret", func(t *testing.T, network *memnet.Network, a, _ *testReplica) {
			c := startReplica(t, network, "c", secret, "a")
			time.Sleep(5 * time.Second)
			for _, r := range []*testReplica{c, a} {
				r.expectStates(t)
				r.Close()
				if strings.Count(r.log.String(), "cluster secret mismatch") != 1 {
					t.Errorf("replica %s: expected one mismatch line, actual log %q", r.name, r.log.String())
				}
			}
		})
	}
}

// After a pause, one tick runs at once and finds the starved pings that the peer sent meanwhile.
func TestLocalPauseDoesNotSilencePeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(&Transport{ctx: t.Context()}, "b")
		socket, _ := net.Pipe()
		c := newConnection(p, nonblocking.NewDeferringConn(socket), true)
		p.connection.Store(c)
		p.state.Store(uint32(Connected))
		p.checkLiveness()
		time.Sleep(time.Minute)
		c.peerStarved.Store(true)
		p.checkLiveness()
		if actual := p.getState(); actual != Connected {
			t.Errorf("expected state connected, actual %s", actual)
		}
	})
}

func TestAllowanceDelaysSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeer(&Transport{ctx: t.Context(), getAllowance: func() time.Duration { return 3 * time.Second }}, "b")
		socket, _ := net.Pipe()
		p.connection.Store(newConnection(p, nonblocking.NewDeferringConn(socket), true))
		p.state.Store(uint32(Connected))
		testutil.ExpectEqual(t, "allowed ticks", 10, p.transport.countAllowedTicks())
		for range silentTickCount + 9 {
			p.checkLiveness()
		}
		testutil.ExpectEqual(t, "state", Connected, p.getState())
	})
}

func TestDataThatAwaitsItsReaderIsNoSilence(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	remote, err := listener.Accept()
	testutil.RequireNoError(t, err)
	defer remote.Close()
	_, err = remote.Write([]byte("ab"))
	testutil.RequireNoError(t, err)
	_, err = socket.Read(make([]byte, 1)) // The second byte has then arrived too.
	testutil.RequireNoError(t, err)

	c := newConnection(newPeer(&Transport{ctx: t.Context()}, "b"), nonblocking.NewDeferringConn(socket), true)
	for range maxLateTickCount {
		c.countSilence()
	}
	testutil.ExpectEqual(t, "silent ticks while the reader is late", 0, c.liveness.getSilentTickCount())
	for range silentTickCount {
		c.countSilence()
	}
	testutil.ExpectEqual(t, "silent ticks of a blocked reader", silentTickCount, c.liveness.getSilentTickCount())
}

func TestClosedConnectionIsReplaced(t *testing.T) {
	runPair(t, "", func(t *testing.T, _ *memnet.Network, a, b *testReplica) {
		for range 20 { // Both ends redial at once, with different latencies each time.
			a.getPeer("b").connection.Load().cancel()
			time.Sleep(200 * time.Millisecond)
			a.expectStates(t, Connected)
			b.expectStates(t, Connected)
			if _, err := b.Call(t.Context(), "a", kindEcho, nil); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{1, 2, 0, 0, 0, 3, 0, 0, 0, 1, 9})
	f.Add(bytes.Repeat([]byte{255}, headerSize))
	f.Fuzz(func(t *testing.T, input []byte) {
		decoded, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		writer := bufio.NewWriter(&encoded)
		writeFrame(writer, decoded)
		if writer.Flush() != nil || !bytes.HasPrefix(input, encoded.Bytes()) {
			t.Errorf("expected a prefix of %x, actual %x", input, encoded.Bytes())
		}
	})
}

func TestSecondHandlerOfOneKindPanics(t *testing.T) {
	replica := startReplica(t, memnet.New(memnet.Options{}), "a", "")
	defer func() {
		if recover() == nil {
			t.Errorf("second HandleCall with kind=%d: expected a panic, actual none", kindEcho)
		}
	}()
	replica.HandleCall(kindEcho, echoPayload)
}
