package config

import (
	"fmt"
	"slices"
	"strings"
)

// NormalizeReplicaURLs checks the --url values of a proxy or a front end, and removes the duplicates.
func NormalizeReplicaURLs(texts []string) (urls []string, err error) {
	for _, text := range texts {
		if text = strings.TrimSpace(text); text == "" {
			continue
		}
		if strings.Contains(text, "@") {
			return nil, fmt.Errorf("replica URL %d contains credentials, expected none: clients send their own",
				len(urls)+1)
		}
		normalized, err := NormalizeServerURL(text)
		if err != nil || !strings.HasPrefix(normalized, "http") {
			return nil, fmt.Errorf("replica URL %q is invalid, expected http://HOST:PORT or https://HOST:PORT", text)
		}
		if len(urls) > 0 && strings.HasPrefix(urls[0], "https:") != strings.HasPrefix(normalized, "https:") {
			return nil, fmt.Errorf("replica URLs %s and %s have different schemes, expected one", urls[0], normalized)
		}
		if !slices.Contains(urls, normalized) {
			urls = append(urls, normalized)
		}
	}
	if len(urls) == 0 {
		return nil, fmt.Errorf("replica URLs are %q, expected at least one", texts)
	}
	return urls, nil
}
