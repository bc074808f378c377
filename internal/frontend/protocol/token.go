package protocol

import "lengthwise/internal/base/secrettls"

// DeriveDiscoveryToken returns the bearer token for api.DiscoveryPath, or "" for an empty secret. It may travel in
// clear text, so it reveals no more of the secret than a handshake does, and opens no link.
func DeriveDiscoveryToken(secret string) (string, error) {
	return secrettls.DeriveToken("lengthwise discovery token 1", secret)
}
