package devcluster

import (
	"context"
	"strconv"
	"strings"

	"lengthwise/internal/config"
)

// Frontend is a `lengthwise frontend` process.
type Frontend struct {
	*Process
	// URL is the base URL of the client API, without /v1. AdminURL is that of /metrics.
	URL, AdminURL string
	cluster       *Cluster
}

// addFrontend gives the front end the URLs of all gateways, and of the secrets only its own.
func (c *Cluster) addFrontend() error {
	port, err := c.reservePort(defaultFrontendPort + len(c.Frontends))
	if err != nil {
		return err
	}
	adminPort, err := c.reservePort(0)
	if err != nil {
		return err
	}
	address, adminAddress := formatAddress(loopbackHost, port), formatAddress(loopbackHost, adminPort)
	process := c.newProcess("frontend"+strconv.Itoa(len(c.Frontends)+1),
		"frontend", "--listen", address, "--admin", adminAddress, "--url", strings.Join(c.GetURLs(), ","))
	scheme := "http://"
	if files := c.Config.TLS; files.CertFile != "" {
		scheme = "https://"
		process.arguments = append(process.arguments,
			"--tls-cert-file", files.CertFile, "--tls-key-file", files.KeyFile, "--ca-file", files.CertFile)
	}
	if c.options.FrontendSecret != "" {
		process.environment = append(process.environment,
			config.ClusterSecretVariable+"=", config.APIKeysVariable+"=", config.SidecarSecretVariable+"=")
	}
	c.Frontends = append(c.Frontends,
		&Frontend{Process: process, URL: scheme + address, AdminURL: "http://" + adminAddress, cluster: c})
	return nil
}

// WaitUntilReady waits until /readyz answers 200. It fails if the process exits.
func (f *Frontend) WaitUntilReady(ctx context.Context) error {
	return f.cluster.waitUntilHealthy(ctx, f.Process, f.URL+"/readyz")
}

// GetFrontendURLs returns the base URL of each front end's client API, without /v1.
func (c *Cluster) GetFrontendURLs() (urls []string) {
	for _, frontend := range c.Frontends {
		urls = append(urls, frontend.URL)
	}
	return urls
}
