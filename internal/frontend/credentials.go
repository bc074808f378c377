package frontend

import (
	"crypto/tls"
	"fmt"

	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
)

// credentials holds what a reload replaces.
type credentials struct {
	config.SecretPair
	discoveryToken string
	// listenerTLS is nil without a certificate.
	listenerTLS *tls.Config
}

func loadCredentials(options *Options) (*credentials, error) {
	secrets, err := config.LoadSecrets(options.Getenv)
	if err != nil {
		return nil, err
	}
	if secrets.ClusterSecret != "" {
		options.Logger.Warn("this host has the cluster secret, which gives full control; a front end needs only " +
			config.FrontendSecretVariable)
	}
	loaded := &credentials{SecretPair: secrets.SelectFrontendSecrets()}
	if loaded.discoveryToken, err = protocol.DeriveDiscoveryToken(loaded.Primary); err != nil {
		return nil, err
	}
	if loaded.listenerTLS, err = options.ListenerTLS.LoadConfig(); err != nil {
		return nil, fmt.Errorf("--tls-cert-file: %w", err)
	}
	if loaded.listenerTLS == nil {
		return loaded, config.CheckPlaintext(options.Getenv, "--tls-cert-file and --tls-key-file", options.ListenAddress)
	}
	return loaded, nil
}

func (frontend *frontend) reloadCredentials() {
	loaded, err := loadCredentials(&frontend.options)
	if err == nil {
		err = frontend.links.SetSecrets(loaded.Primary, loaded.Secondary)
	}
	if err != nil {
		frontend.options.Logger.Error("reload failed; keeping the previous secrets and certificate", "error", err)
		return
	}
	frontend.credentials.Store(loaded)
	frontend.options.Logger.Info("secrets and certificate reloaded")
}
