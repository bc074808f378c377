package config

// Usage selects the records of who used how many tokens. All of them are off by default.
type Usage struct {
	// LogDirectory turns the usage log on. It gains one line per finished request, for billing and for
	// `lengthwise simulate`. It is off because it stores end users' identifiers; see journal/usage-log.md.
	LogDirectory string `yaml:"log_directory,omitempty"`
	// MaxLogBytes bounds the total size of one replica's files.
	MaxLogBytes ByteSize `yaml:"max_log_bytes,omitempty"`
	// CallerMetrics adds token counters by caller. It is off because it multiplies the series by the number of
	// callers. Turn it on to watch teams' consumption; see journal/usage-log.md.
	CallerMetrics bool `yaml:"caller_metrics,omitempty"`
}

// minUsageLogBytes leaves room for several files of many lines.
const minUsageLogBytes ByteSize = 1 << 20

func (d *document) validateUsage(usage Usage) {
	switch {
	case usage.MaxLogBytes == 0:
	case usage.LogDirectory == "":
		d.reportError("usage.max_log_bytes", "requires usage.log_directory")
	case usage.MaxLogBytes < minUsageLogBytes:
		d.reportError("usage.max_log_bytes", "expected at least %s, found %s", minUsageLogBytes, usage.MaxLogBytes)
	}
}
