package httpstream

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

func TestRequestCancelledInPartitionNeverReachesServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(memnet.Options{})
		listener, err := network.Listen("server:80")
		testutil.RequireNoError(t, err)
		defer listener.Close()
		client := NewClient(Options{Dial: network.NewDialer("gateway")})
		defer client.Close()
		client.WarmConnection(t.Context(), "http://server")
		server, err := listener.Accept()
		testutil.RequireNoError(t, err)
		defer server.Close()

		network.SetSilent("gateway", true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = client.Send(ctx, "http://server", Request{Method: http.MethodPost, Path: "/", Body: []byte("{}")})
		testutil.ExpectEqual(t, "Send failed", true, err != nil)
		network.SetSilent("gateway", false)

		received, _ := io.ReadAll(server) // It ends with the reset.
		testutil.ExpectEqual(t, "bytes at the server", "", string(received))
	})
}
