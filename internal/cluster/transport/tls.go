package transport

import (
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

// deriveTLSConfig returns the configuration of both ends of a connection, or nil
// for an empty secret. Every replica derives the same Ed25519 key and accepts only that key.
func deriveTLSConfig(secret string) (*tls.Config, error) {
	if secret == "" {
		return nil, nil
	}
	seed, err := pbkdf2.Key(sha256.New, secret, []byte(keySalt), keyIterationCount, ed25519.SeedSize)
	if err != nil {
		return nil, fmt.Errorf("derive peer key: %w", err)
	}
	privateKey := ed25519.NewKeyFromSeed(seed)
	publicKey := privateKey.Public().(ed25519.PublicKey)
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
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return errSecretMismatch
			}
			return nil
		},
	}, nil
}
