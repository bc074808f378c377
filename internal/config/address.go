package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

var (
	hostNamePattern     = regexp.MustCompile(`^[a-z0-9_][a-z0-9_.-]*$`)
	defaultPortByScheme = map[string]string{"http": "80", "https": "443"}
)

// NormalizeServerURL returns the canonical base URL of a generation server: scheme and host in
// lower case, and no default port, trailing slash or /v1 suffix.
func NormalizeServerURL(text string) (string, error) {
	if strings.Contains(text, "@") {
		return "", errors.New("URL must not contain credentials; set api_key_env instead")
	}
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err == nil && parsed.Scheme == sidecarScheme {
		return normalizeSidecarURL(parsed)
	}
	if err != nil || defaultPortByScheme[parsed.Scheme] == "" || parsed.Hostname() == "" {
		return "", fmt.Errorf("invalid URL %q, expected http://host:port or https://host:port, or sidecar://host:port", text)
	}
	if parsed.RawQuery != "" || parsed.Fragment != "" {
		return "", errors.New("URL must not contain a query or a fragment")
	}
	defaultPort := defaultPortByScheme[parsed.Scheme]
	address, err := NormalizeAddress(net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPort)))
	if err != nil {
		return "", fmt.Errorf("invalid URL %q: %w", text, err)
	}
	path := strings.TrimRight(parsed.EscapedPath(), "/")
	switch lowercasePath := strings.ToLower(path); {
	case strings.HasSuffix(lowercasePath, "/completions"):
		return "", fmt.Errorf("URL %q names an endpoint, expected the server's base URL", text)
	case strings.HasSuffix(lowercasePath, "/v1"):
		path = strings.TrimRight(path[:len(path)-len("/v1")], "/")
	}
	return parsed.Scheme + "://" + strings.TrimSuffix(address, ":"+defaultPort) + path, nil
}

// NormalizeAddress returns the canonical form of a host:port address. The host may be empty.
func NormalizeAddress(address string) (string, error) {
	host, portText, err := net.SplitHostPort(strings.ToLower(address))
	if err != nil || strings.Contains(address, "/") {
		return "", fmt.Errorf("invalid address %q, expected host:port", address)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("invalid port %q, expected 1 to 65535", portText)
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		host = ip.String()
	} else if host != "" && !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("invalid host %q, expected a host name or an IP address", host)
	}
	return net.JoinHostPort(host, strconv.FormatUint(port, 10)), nil
}

// IsLoopbackAddress does not resolve names: every name except localhost counts as a network address.
func IsLoopbackAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// IsWildcardAddress reports whether a host:port stands for every interface.
func IsWildcardAddress(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return host == "" || net.ParseIP(host).IsUnspecified()
}
