package httpstream

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const verifiedServer = "http://server:80"

var errOtherServer = errors.New("another server")

// namedProcess answers every request with its name, and records their methods.
type namedProcess struct {
	http.Server
	mutex   sync.Mutex
	methods []string
}

func startNamedProcess(t *testing.T, network *memnet.Network, name string) *namedProcess {
	listener, err := network.Listen(strings.TrimPrefix(verifiedServer, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	process := &namedProcess{}
	process.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		process.mutex.Lock()
		defer process.mutex.Unlock()
		process.methods = append(process.methods, request.Method)
		_, _ = io.WriteString(writer, name)
	})
	go func() { _ = process.Serve(listener) }()
	t.Cleanup(func() { _ = process.Close() })
	return process
}

func (process *namedProcess) formatMethods() string {
	process.mutex.Lock()
	defer process.mutex.Unlock()
	return strings.Join(process.methods, " ")
}

func newVerifyingClient(t *testing.T, network *memnet.Network) *Client {
	client := NewClient(Options{Dial: network.NewDialer("gateway"), Verify: func(expected string, get GetFunc) error {
		response, err := get("/name")
		if err != nil {
			return err
		}
		defer response.Close()
		if string(response.ReadBody()) != expected {
			return errOtherServer
		}
		return nil
	}})
	t.Cleanup(client.Close)
	return client
}

func sendPost(ctx context.Context, client *Client) error {
	response, err := client.Send(
		ctx,
		verifiedServer,
		Request{Method: http.MethodPost, Path: "/", Body: []byte("prompt")},
	)
	if err == nil {
		response.ReadBody()
		response.Close()
	}
	return err
}

func TestSuccessorAtAnAddressGetsNoRequest(t *testing.T) {
	for keepsAlive, expectedMethods := range map[bool]string{true: "GET POST POST", false: "GET POST GET POST"} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(memnet.Options{})
			client, ctx := newVerifyingClient(t, network), RequireFingerprint(t.Context(), "large")
			first := startNamedProcess(t, network, "large")
			first.SetKeepAlivesEnabled(keepsAlive)
			for range 2 {
				testutil.ExpectEqual(t, "error", nil, sendPost(ctx, client))
			}
			testutil.ExpectEqual(t, "requests of the first process", expectedMethods, first.formatMethods())

			_ = first.Close()
			successor := startNamedProcess(t, network, "small")
			synctest.Wait()
			if err := sendPost(ctx, client); !errors.Is(err, ErrUnreached) || !errors.Is(err, errOtherServer) {
				t.Errorf("expected an unsent request because of another server, actual error %v", err)
			}
			testutil.ExpectEqual(t, "requests of the successor", "GET", successor.formatMethods())
		})
	}
}

func TestConnectionServesOnlyItsFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{})
		client, process := newVerifyingClient(t, network), startNamedProcess(t, network, "small")
		for _, earlierFingerprint := range []string{"", "small"} {
			testutil.ExpectEqual(t, "error", nil, sendPost(RequireFingerprint(t.Context(), earlierFingerprint), client))
			err := sendPost(RequireFingerprint(t.Context(), "large"), client)
			testutil.ExpectEqual(t, "another server is noticed", true, errors.Is(err, errOtherServer))
		}
		testutil.ExpectEqual(t, "requests", "POST GET GET POST GET", process.formatMethods())
	})
}

func TestWarmConnectionIsVerifiedBeforeItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{})
		client, process := newVerifyingClient(t, network), startNamedProcess(t, network, "large")
		ctx := RequireFingerprint(t.Context(), "large")
		client.WarmConnection(ctx, verifiedServer)
		testutil.ExpectEqual(t, "requests after warming", "GET", process.formatMethods())
		testutil.ExpectEqual(t, "error", nil, sendPost(ctx, client))
		testutil.ExpectEqual(t, "requests", "GET POST", process.formatMethods())
		testutil.ExpectEqual(t, "dials", 1, client.GetStatus().DialCount)
	})
}
