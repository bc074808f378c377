package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"strings"
)

// AnonymousCaller is the caller of every request when no API keys are configured.
const AnonymousCaller = "anonymous"

type credential struct {
	keyDigest [sha256.Size]byte
	caller    string
}

type authenticator []credential

func newAuthenticator(callersByKey map[string]string) authenticator {
	var credentials authenticator
	for key, caller := range callersByKey {
		credentials = append(credentials, credential{sha256.Sum256([]byte(key)), caller})
	}
	return credentials
}

// findCaller compares key with every credential in constant time.
func (credentials authenticator) findCaller(key string) (string, bool) {
	keyDigest := sha256.Sum256([]byte(key))
	matchIndex := -1
	for index := range credentials {
		isEqual := subtle.ConstantTimeCompare(credentials[index].keyDigest[:], keyDigest[:])
		matchIndex = subtle.ConstantTimeSelect(isEqual, index, matchIndex)
	}
	if matchIndex < 0 {
		return "", false
	}
	return credentials[matchIndex].caller, true
}

func requireCaller(next handler) handler {
	return func(call *call) (err error) {
		if call.observation.Caller, err = call.identifyCaller(); err != nil {
			return err
		}
		return next(call)
	}
}

func (call *call) identifyCaller() (string, error) {
	header := call.request.Header
	if len(call.server.authenticator) == 0 {
		if isSentByWebPage(header) {
			return "", newError(http.StatusForbidden, "browser_request_refused",
				"Requests from web pages (with an Origin or Sec-Fetch-Site header) are refused while no API keys are configured.")
		}
		return AnonymousCaller, nil
	}
	scheme, key, _ := strings.Cut(header.Get("Authorization"), " ")
	isBearer := strings.EqualFold(scheme, "Bearer")
	if caller, ok := call.server.authenticator.findCaller(strings.TrimSpace(key)); ok && isBearer {
		return caller, nil
	}
	call.writer.Header().Set("WWW-Authenticate", "Bearer")
	if !isBearer {
		return "", newError(http.StatusUnauthorized, "missing_api_key", "Missing API key; expected the header 'Authorization: Bearer KEY'.")
	}
	return "", newError(http.StatusUnauthorized, "invalid_api_key", "The API key is not valid.")
}

// isSentByWebPage also covers DNS rebinding: browsers add Origin to every POST and DELETE, same-origin ones included.
func isSentByWebPage(header http.Header) bool {
	site := header.Get("Sec-Fetch-Site")
	return header.Get("Origin") != "" || (site != "" && site != "none")
}
