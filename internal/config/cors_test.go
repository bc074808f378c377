package config

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestParseNormalizesCORSOrigins(t *testing.T) {
	config := parseValidText(t, minimalFile+`cors: {origins: ["HTTPS://App.Example.com:443/", "http://localhost:3000", "*"]}`)
	checkEqual(t, "origins", []string{"https://app.example.com", "http://localhost:3000", "*"}, config.CORS.Origins)
	for _, origin := range []string{"app.example.com", "localhost:3000", "https://a.test/path", "https://*.a.test", "null"} {
		_, err := Parse("test.yaml", []byte(minimalFile+`cors: {origins: ["`+origin+`"]}`))
		testutil.ExpectErrorContains(t, err, "cors.origins[0]")
	}
}
