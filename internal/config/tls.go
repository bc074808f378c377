package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
)

// ListenerTLS names the PEM files of the client and admin listeners' certificate.
type ListenerTLS struct {
	CertFile string `yaml:"cert_file,omitempty"`
	KeyFile  string `yaml:"key_file,omitempty"`
}

// UpstreamTLS configures connections to https servers.
type UpstreamTLS struct {
	// CAFile replaces the system's certificate authorities.
	CAFile string `yaml:"ca_file,omitempty"`
	// CertFile and KeyFile hold a client certificate for mutual TLS.
	CertFile string `yaml:"cert_file,omitempty"`
	KeyFile  string `yaml:"key_file,omitempty"`
	// ServerName is verified instead of each URL's host, which is an IP address with servers_dns.
	ServerName string `yaml:"server_name,omitempty"`
}

// LoadConfig reads the files. It returns nil if the section is absent.
func (t ListenerTLS) LoadConfig() (*tls.Config, error) {
	return UpstreamTLS{CertFile: t.CertFile, KeyFile: t.KeyFile}.LoadConfig()
}

// LoadConfig reads the files. It returns nil if the section is absent.
func (t UpstreamTLS) LoadConfig() (*tls.Config, error) {
	if t == (UpstreamTLS{}) {
		return nil, nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: t.ServerName}
	if t.CertFile != "" {
		certificate, err := tls.LoadX509KeyPair(t.CertFile, t.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("load tls.cert_file %s and tls.key_file %s: %w", t.CertFile, t.KeyFile, err)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	if t.CAFile != "" {
		data, err := readBoundedFile(t.CAFile)
		if err != nil {
			return nil, fmt.Errorf("load tls.ca_file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(data) {
			return nil, fmt.Errorf("load tls.ca_file: %s contains no PEM certificate", t.CAFile)
		}
	}
	return config, nil
}

// FollowListenerTLS returns a configuration whose handshakes each use the certificate that getLoaded then returns, or
// nil if that returns nil at first.
func FollowListenerTLS(getLoaded func() *tls.Config) *tls.Config {
	initial := getLoaded()
	if initial == nil {
		return nil
	}
	return &tls.Config{MinVersion: initial.MinVersion, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &getLoaded().Certificates[0], nil
	}}
}
