package config

import (
	"net/url"
	"strings"
)

// CORS configures access to the client API from web pages.
type CORS struct {
	// Origins holds values of the Origin header, or "*" for any page that has an API key.
	Origins []string `yaml:"origins,omitempty"`
}

var defaultPortSuffixes = map[string]string{"http": ":80", "https": ":443"}

// validateCORS normalizes each origin to the form that browsers send.
func (d *document) validateCORS(cors *CORS) {
	for index, origin := range cors.Origins {
		if origin == "*" {
			continue
		}
		parsed, err := url.Parse(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(origin)), "/"))
		if err != nil || parsed.Host == "" || parsed.String() != parsed.Scheme+"://"+parsed.Host || strings.Contains(parsed.Host, "*") {
			d.reportError(formatElementKey("cors.origins", index), `expected "*" or a scheme and host such as https://app.example.com, found %q`, origin)
			continue
		}
		cors.Origins[index] = strings.TrimSuffix(parsed.String(), defaultPortSuffixes[parsed.Scheme])
	}
}
