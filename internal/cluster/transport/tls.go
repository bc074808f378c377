package transport

import "lengthwise/internal/base/secrettls"

const keySalt = "lengthwise peer key 1"

// SetSecrets makes later handshakes present secret, and accept it and secondarySecret. Open connections stay open.
// Replicas stay connected while all of them pass through the pairs (old, new), (new, old) and (new, "").
func (t *Transport) SetSecrets(secret, secondarySecret string) error {
	tlsConfig, err := secrettls.DeriveConfig(keySalt, secret, secondarySecret, errSecretMismatch)
	if err == nil {
		t.tlsConfig.Store(tlsConfig)
	}
	return err
}
