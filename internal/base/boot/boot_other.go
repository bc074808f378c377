//go:build !linux && !darwin

package boot

import (
	"errors"
	"time"
)

// ReadID returns errors.ErrUnsupported.
func ReadID() (string, error) { return "", errors.ErrUnsupported }

func readUptime() (time.Duration, error) { return 0, errors.ErrUnsupported }
