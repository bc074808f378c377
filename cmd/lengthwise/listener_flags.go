package main

import (
	"fmt"
	"net"
	"strings"

	"github.com/spf13/cobra"

	"lengthwise/internal/config"
)

// addTLSFlags adds the flags of a process that stands between clients and replicas.
func addTLSFlags(command *cobra.Command, replicaTLS *config.UpstreamTLS, listenerTLS *config.ListenerTLS) {
	flags := command.Flags()
	flags.StringVar(&replicaTLS.CAFile, "ca-file", "",
		"PEM `file` of the authorities that sign the replicas' certificates (default: the system's)")
	flags.StringVar(&replicaTLS.ServerName, "server-name", "",
		"`name` to expect in the replicas' certificates (default: each one's host)")
	flags.StringVar(&listenerTLS.CertFile, "tls-cert-file", "", "serve HTTPS with the certificate in this PEM `file`")
	flags.StringVar(&listenerTLS.KeyFile, "tls-key-file", "", "PEM `file` of that certificate's key")
	command.MarkFlagsRequiredTogether("tls-cert-file", "tls-key-file")
}

// parseListenAddress also accepts the URL of the address.
func parseListenAddress(text string) (string, error) {
	address := strings.TrimRight(strings.TrimPrefix(strings.TrimSpace(text), "http://"), "/")
	if _, _, err := net.SplitHostPort(address); err != nil {
		return "", fmt.Errorf("--listen=%q, expected HOST:PORT", text)
	}
	return address, nil
}
