package testutil

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// WriteCertificate writes a self-signed certificate for loopback and its key to the file listener.pem in directory.
func WriteCertificate(t testing.TB, directory string, serialNumber int64) (path string) {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	RequireNoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(serialNumber), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	RequireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	RequireNoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	path = filepath.Join(directory, "listener.pem")
	RequireNoError(t, os.WriteFile(path, content, 0o600))
	return path
}
