package api

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"slices"
	"strings"

	"lengthwise/internal/api/directory"
	"lengthwise/internal/base/httpserver"
	"lengthwise/internal/request"
)

// AnonymousCaller is the caller of every request when no API keys are configured.
const AnonymousCaller = request.AnonymousCaller

// KeyDigest is an API key in a form that a client cannot present.
type KeyDigest struct {
	Digest []byte `json:"sha256"`
	Caller string `json:"caller"`
}

type authenticator []KeyDigest

// DigestKeys converts Options.APIKeys. Equal maps give equal lists.
func DigestKeys(callersByKey map[string]string) (digests []KeyDigest) {
	for key, caller := range callersByKey {
		digest := sha256.Sum256([]byte(key))
		digests = append(digests, KeyDigest{digest[:], caller})
	}
	slices.SortFunc(digests, func(left, right KeyDigest) int { return bytes.Compare(left.Digest, right.Digest) })
	return digests
}

// SetAPIKeys replaces Options.APIKeys for later calls. An empty map turns authentication off.
func (server *Server) SetAPIKeys(callersByKey map[string]string) {
	server.SetKeyDigests(DigestKeys(callersByKey))
}

// SetKeyDigests is SetAPIKeys for a process that does not have the keys.
func (server *Server) SetKeyDigests(digests []KeyDigest) {
	server.authenticator.Store((*authenticator)(&digests))
}

// findCaller compares key with every credential in constant time.
func (credentials authenticator) findCaller(key string) (string, bool) {
	keyDigest := sha256.Sum256([]byte(key))
	matchIndex := -1
	for index := range credentials {
		isEqual := subtle.ConstantTimeCompare(credentials[index].Digest, keyDigest[:])
		matchIndex = subtle.ConstantTimeSelect(isEqual, index, matchIndex)
	}
	if matchIndex < 0 {
		return "", false
	}
	return credentials[matchIndex].Caller, true
}

func (credentials authenticator) findFirstCaller(keys []string) (string, bool) {
	for _, key := range keys {
		if caller, ok := credentials.findCaller(key); ok {
			return caller, true
		}
	}
	return "", false
}

func requireCaller(next handler) handler {
	return func(call *call) (err error) {
		if call.observation.Caller, err = call.identifyCaller(); err != nil {
			return err
		}
		httpserver.RecordAuthentication(call.request)
		call.announceDirectory()
		return next(call)
	}
}

func (call *call) identifyCaller() (string, error) {
	if err := call.checkProxyCluster(); err != nil {
		return "", err
	}
	header, credentials := call.request.Header, *call.server.authenticator.Load()
	if len(credentials) == 0 {
		if header.Get(directory.ExposedHeader) != "" {
			return "", newError(http.StatusServiceUnavailable, "unavailable",
				"This replica has no API keys, so it does not serve a proxy that is not on loopback.")
		}
		if isSentByWebPage(header) && !call.isOriginListed() {
			return "", newError(http.StatusForbidden, "browser_request_refused", "Requests from web pages (with an Origin or "+
				"Sec-Fetch-Site header) are refused while no API keys are configured, unless cors.origins names their origin.")
		}
		return AnonymousCaller, nil
	}
	keys := listPresentedKeys(header.Get("Authorization"), header.Get("X-Api-Key"))
	if caller, ok := credentials.findFirstCaller(keys); ok {
		return caller, nil
	}
	call.writer.Header().Set("WWW-Authenticate", "Bearer")
	if len(keys) == 0 {
		return "", newError(http.StatusUnauthorized, "missing_api_key",
			"Missing API key; expected the header 'Authorization: Bearer KEY' or 'X-Api-Key: KEY'.")
	}
	return "", newError(http.StatusUnauthorized, "invalid_api_key", "The API key is not valid.")
}

// listPresentedKeys returns up to two keys, because Anthropic's SDKs send both headers if the environment sets both.
func listPresentedKeys(authorization, apiKey string) (keys []string) {
	if scheme, key, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		keys = append(keys, strings.TrimSpace(key))
	}
	if apiKey != "" {
		keys = append(keys, apiKey)
	}
	return keys
}

// isSentByWebPage also covers DNS rebinding: browsers add Origin to every POST and DELETE, same-origin ones included.
func isSentByWebPage(header http.Header) bool {
	site := header.Get("Sec-Fetch-Site")
	return header.Get("Origin") != "" || (site != "" && site != "none")
}
