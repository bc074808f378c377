package api

import "lengthwise/internal/config"

// ConvertLimits returns the Limits that the configuration file sets.
func ConvertLimits(limits config.Limits) Limits {
	return Limits{
		MaxBodyBytes:         int64(limits.MaxBodyBytes),
		MaxBufferedBodyBytes: int64(limits.MaxBufferedBytes),
		MaxReaderBytes:       int64(limits.MaxReaderBytes),
		MaxConnections:       limits.MaxConnections,
	}
}
