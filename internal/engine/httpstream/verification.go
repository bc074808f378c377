package httpstream

import (
	"context"
	"net/http"
)

// GetFunc sends a GET for path. The caller must close the response before the next call.
type GetFunc func(path string) (*Response, error)

// VerifyFunc returns an error unless the server that get reaches has the given fingerprint.
type VerifyFunc func(fingerprint string, get GetFunc) error

type fingerprintKey struct{}

// RequireFingerprint returns a context whose requests are written only to a connection that has passed Options.Verify
// for fingerprint. A connection ends with its server's process, so no successor at that address receives them.
// An empty fingerprint requires nothing.
func RequireFingerprint(ctx context.Context, fingerprint string) context.Context {
	return context.WithValue(ctx, fingerprintKey{}, fingerprint)
}

func getFingerprint(ctx context.Context) string {
	fingerprint, _ := ctx.Value(fingerprintKey{}).(string)
	return fingerprint
}

// takeVerified is takeIdle for a connection that meets the requirement of ctx. It closes the others that it finds.
func (pool *connectionPool) takeVerified(ctx context.Context, server string) *connection {
	for fingerprint := getFingerprint(ctx); ; {
		connection := pool.takeIdle(server)
		if connection == nil || fingerprint == "" || connection.fingerprint == fingerprint {
			return connection
		}
		connection.close()
	}
}

// dialVerified is dialServer for a connection that meets the requirement of ctx. If the server closes a connection
// after each response, that is the connection which directly follows the verified one.
func (pool *connectionPool) dialVerified(ctx context.Context, server string) (*connection, error) {
	fingerprint := getFingerprint(ctx)
	if fingerprint == "" {
		return pool.dialServer(ctx, server)
	}
	var open *connection // It is nil while a response has the connection.
	takeConnection := func() (*connection, error) {
		if taken := open; taken != nil {
			if open = nil; !taken.socket.isStale() {
				return taken, nil
			}
			taken.close()
		}
		return pool.dialServer(ctx, server)
	}
	err := pool.verify(fingerprint, func(path string) (*Response, error) {
		request := Request{Method: http.MethodGet, Path: path}
		if err := pool.authorize(&request); err != nil {
			return nil, err
		}
		taken, err := takeConnection()
		if err != nil {
			return nil, err
		}
		response, err := pool.exchangeHeaders(ctx, taken, request)
		if err == nil {
			response.keepConnection = func(kept *connection) { open = kept }
			// A minimal server may close after its error without announcing that, which would fail the request.
			response.reusable = response.reusable && response.Status == http.StatusOK
		}
		return response, err
	})
	if err != nil {
		if open != nil {
			open.close()
		}
		return nil, err
	}
	verified, err := takeConnection()
	if err == nil {
		verified.fingerprint = fingerprint
	}
	return verified, err
}
