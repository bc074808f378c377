package admin

import (
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"lengthwise/internal/config"
)

const (
	contentSecurityPolicy = "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
	// maxBodyBytes holds a change of about 30,000 servers.
	maxBodyBytes = 1 << 20
)

// accessControl admits calls to the protected handler. Credentials are never
// cookies, so with a secret a foreign web page has none to borrow. Without a
// secret the listener is on loopback, and the only remote client is a web page.
type accessControl struct {
	getSecrets        func() config.Secrets
	protected, public http.Handler
	// registrations has credentials of its own.
	registrations http.Handler
}

func (control *accessControl) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	header := writer.Header()
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-store")
	if call.ContentLength != 0 { // net/http clears the deadline at the end of the body.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(readTimeout))
	}
	call.Body = http.MaxBytesReader(writer, call.Body, maxBodyBytes)
	switch section, _, _ := strings.Cut(strings.TrimPrefix(call.URL.Path, "/"), "/"); section {
	case "admin", "metrics":
		call.URL.Path = strings.TrimRight(call.URL.Path, "/")
	case "debug":
	default:
		control.public.ServeHTTP(writer, call)
		return
	}
	if call.Method == http.MethodPost && call.URL.Path == registrationsPath {
		control.registrations.ServeHTTP(writer, call)
		return
	}
	if err := control.authorizeCall(call); err != nil {
		writeError(writer, err)
		return
	}
	control.protected.ServeHTTP(writer, call)
}

func (control *accessControl) authorizeCall(call *http.Request) error {
	switch secrets := control.getSecrets(); {
	case hasBearerToken(call, secrets.ClusterSecret), hasBearerToken(call, secrets.SecondarySecret):
	case hasBearerToken(call, secrets.ReadToken):
		// A profile costs CPU time and shows the process's internals.
		if call.Method != http.MethodGet && call.Method != http.MethodHead || strings.HasPrefix(call.URL.Path, "/debug") {
			return newError(http.StatusForbidden, "%s is read-only; this call needs the cluster secret", config.ReadTokenVariable)
		}
	case secrets.ClusterSecret != "":
		return newError(http.StatusUnauthorized, "expected the cluster secret (%s) or %s as a bearer token",
			config.ClusterSecretVariable, config.ReadTokenVariable)
	case !isLoopbackHost(call.Host): // DNS rebinding gives a foreign page this listener as its own origin.
		return newError(http.StatusForbidden, "without a cluster secret the Host header must be localhost or a loopback address, found %.80q", call.Host)
	case isCrossOrigin(call):
		return newError(http.StatusForbidden, "cross-origin requests are refused")
	}
	return nil
}

func hasBearerToken(call *http.Request, secret string) bool {
	scheme, token, _ := strings.Cut(call.Header.Get("Authorization"), " ")
	expected, actual := sha256.Sum256([]byte(secret)), sha256.Sum256([]byte(strings.TrimSpace(token)))
	return secret != "" && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare(expected[:], actual[:]) == 1
}

func isLoopbackHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	return strings.EqualFold(name, "localhost") || net.ParseIP(name).IsLoopback()
}

// isCrossOrigin also applies to GET, unlike http.CrossOriginProtection, because a GET can start a profile.
func isCrossOrigin(call *http.Request) bool {
	if site := call.Header.Get("Sec-Fetch-Site"); site != "" {
		return site != "same-origin" && site != "none"
	}
	origin := call.Header.Get("Origin")
	_, originHost, _ := strings.Cut(origin, "://")
	return origin != "" && !strings.EqualFold(originHost, call.Host)
}
