package config

import "time"

// Pool is the set of generation servers of one model.
type Pool struct {
	Model string `yaml:"model"`
	// Slots is the number of concurrent generations of each server that does not set its own.
	Slots int `yaml:"slots,omitempty"`
	// Continuation is auto, prefill or none.
	Continuation string   `yaml:"continuation,omitempty"`
	Servers      []Server `yaml:"servers,omitempty"`
	// ServersFile names a file that lists more servers. See DiscoverServers.
	ServersFile string `yaml:"servers_file,omitempty"`
	// ServersDNS is a URL whose host name resolves to more servers. See DiscoverServers.
	ServersDNS string `yaml:"servers_dns,omitempty"`
	// APIKeyEnv names the environment variable that holds the servers' bearer key.
	APIKeyEnv         string        `yaml:"api_key_env,omitempty"`
	TLS               UpstreamTLS   `yaml:"tls,omitempty"`
	FirstTokenTimeout time.Duration `yaml:"first_token_timeout,omitempty"`
	StallTimeout      time.Duration `yaml:"stall_timeout,omitempty"`
	MaxAttempts       int           `yaml:"max_attempts,omitempty"`
	// Scheduler overrides the top-level section. After parsing it holds the pool's effective settings.
	Scheduler Scheduler `yaml:"scheduler,omitempty"`
}

// Server is a generation server, written as a URL or as {url, slots}.
// After parsing, URL is normalized and Slots is positive.
type Server struct {
	URL   string `yaml:"url"`
	Slots int    `yaml:"slots,omitempty"`
}
