package api

import (
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestParseTracestate(t *testing.T) {
	long := strings.Repeat("x", 250)
	for expected, values := range map[string][]string{
		"a=1,b=2,c=3":              {"a=1, b=2", "c=3"},
		"":                         {"a=1,no value"},
		"a=" + long + ",b=" + long: {"a=" + long, "b=" + long, "c=" + long},
	} {
		testutil.ExpectEqual(t, "tracestate", expected, parseTracestate(http.Header{"Tracestate": values}))
	}
}
