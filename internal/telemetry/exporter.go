package telemetry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/url"
	"strings"
	"time"

	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"golang.org/x/time/rate"
)

// NewSpanExporter returns an OTLP/HTTP exporter, or nil unless OpenTelemetry's environment variables
// name an endpoint. Tracing shows each request's waits and attempts inside the client's trace. It is off
// because it needs a collector; turn it on where one runs. See journal/telemetry.md for its cost.
func NewSpanExporter(getenv func(string) string) (sdktrace.SpanExporter, error) {
	readVariable := func(name string) string { return strings.TrimSpace(getenv("OTEL_" + name)) }
	endpoint := readVariable("EXPORTER_OTLP_TRACES_ENDPOINT")
	if base := readVariable("EXPORTER_OTLP_ENDPOINT"); endpoint == "" && base != "" {
		endpoint = strings.TrimRight(base, "/") + "/v1/traces"
	}
	if endpoint == "" || strings.EqualFold(readVariable("SDK_DISABLED"), "true") || strings.EqualFold(readVariable("TRACES_EXPORTER"), "none") {
		return nil, nil
	}
	if parsed, err := url.Parse(endpoint); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("OTEL_EXPORTER_OTLP_ENDPOINT or OTEL_EXPORTER_OTLP_TRACES_ENDPOINT is invalid, expected a URL such as http://collector:4318")
	}
	protocol := cmp.Or(readVariable("EXPORTER_OTLP_TRACES_PROTOCOL"), readVariable("EXPORTER_OTLP_PROTOCOL"))
	if strings.EqualFold(protocol, "grpc") {
		return nil, fmt.Errorf("OTLP protocol %q is not supported, expected http/protobuf; OTEL_TRACES_EXPORTER=none turns tracing off", protocol)
	}
	return otlptracehttp.New(context.Background(), otlptracehttp.WithEndpointURL(endpoint))
}

// loggingExporter logs export errors, which the SDK would pass to a process-wide handler.
type loggingExporter struct {
	sdktrace.SpanExporter
	logger   *slog.Logger
	throttle rate.Sometimes
}

func newLoggingExporter(exporter sdktrace.SpanExporter, logger *slog.Logger) *loggingExporter {
	return &loggingExporter{SpanExporter: exporter, logger: logger, throttle: rate.Sometimes{Interval: time.Minute}}
}

func (exporter *loggingExporter) ExportSpans(ctx context.Context, spans []sdktrace.ReadOnlySpan) error {
	if err := exporter.SpanExporter.ExportSpans(ctx, spans); err != nil {
		exporter.throttle.Do(func() { exporter.logger.Warn("trace export failed", "span_count", len(spans), "error", err) })
	}
	return nil
}
