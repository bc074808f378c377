// Package secrettls derives mutual TLS 1.3 from a shared secret, so that its users need no certificates.
package secrettls

import (
	"crypto/ed25519"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"math/big"
)

// keyIterationCount slows offline guessing of the secret from the public key, which any client can obtain.
const keyIterationCount = 10_000

func derivePrivateKey(salt, secret string) (ed25519.PrivateKey, error) {
	seed, err := pbkdf2.Key(sha256.New, secret, []byte(salt), keyIterationCount, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive key: %w", err)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}

// DeriveConfig returns the configuration of both ends of a connection, or nil for an empty secret. Each end presents
// the key of secret, and accepts that and the key of secondarySecret, which may be empty. salt separates the uses of
// one secret. A handshake with another key fails with mismatchError.
func DeriveConfig(salt, secret, secondarySecret string, mismatchError error) (*tls.Config, error) {
	if secret == "" {
		return nil, nil
	}
	privateKey, err := derivePrivateKey(salt, secret)
	secondaryKey := privateKey
	if err == nil && secondarySecret != "" {
		secondaryKey, err = derivePrivateKey(salt, secondarySecret)
	}
	if err != nil {
		return nil, err
	}
	publicKey, secondaryPublicKey := privateKey.Public().(ed25519.PublicKey), secondaryKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, fmt.Errorf("create certificate: %w", err)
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
				return mismatchError
			}
			if presented := state.PeerCertificates[0].PublicKey; !publicKey.Equal(presented) &&
				!secondaryPublicKey.Equal(presented) {
				return mismatchError
			}
			return nil
		},
	}, nil
}

// DeriveToken returns a text that proves the knowledge of secret, and is no key of any other salt. It returns "" for an
// empty secret.
func DeriveToken(salt, secret string) (string, error) {
	if secret == "" {
		return "", nil
	}
	privateKey, err := derivePrivateKey(salt, secret)
	if err != nil {
		return "", err
	}
	return hex.EncodeToString(privateKey.Seed()), nil
}
