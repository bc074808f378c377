package transport

import (
	"cmp"
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
)

const (
	keySalt = "lengthwise peer key 1"
	// keyIterationCount slows offline guessing of the secret from the public key, which any client can obtain.
	keyIterationCount = 10_000
)

// SetSecrets makes later handshakes present secret, and accept it and secondarySecret. Open connections stay open.
// Replicas stay connected while all of them pass through the pairs (old, new), (new, old) and (new, "").
func (t *Transport) SetSecrets(secret, secondarySecret string) error {
	tlsConfig, err := deriveTLSConfig(secret, cmp.Or(secondarySecret, secret))
	if err == nil {
		t.tlsConfig.Store(tlsConfig)
	}
	return err
}

func derivePrivateKey(secret string) (ed25519.PrivateKey, error) {
	seed, err := pbkdf2.Key(sha256.New, secret, []byte(keySalt), keyIterationCount, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive peer key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// deriveTLSConfig returns the configuration of both ends of a connection, or nil for an
// empty secret. Every replica derives the same Ed25519 key from a secret, and accepts only those two keys.
func deriveTLSConfig(secret, secondarySecret string) (*tls.Config, error) {
	if secret == "" {
		return nil, nil
	}
	privateKey, err := derivePrivateKey(secret)
	secondaryKey := privateKey
	if err == nil && secondarySecret != secret {
		secondaryKey, err = derivePrivateKey(secondarySecret)
	}
	if err != nil {
		return nil, err
	}
	publicKey, secondaryPublicKey := privateKey.Public().(ed25519.PublicKey), secondaryKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create peer certificate: %w", err)
	}
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// Key pinning in VerifyConnection replaces chain, host name and expiry verification.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errSecretMismatch
			}
			if presented := state.PeerCertificates[0].PublicKey; !publicKey.Equal(presented) && !secondaryPublicKey.Equal(presented) {
				return errSecretMismatch
			}
			return nil
		},
	}, nil
}
