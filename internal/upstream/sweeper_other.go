//go:build !linux

package upstream

import "errors"

// startSweeper fails without epoll, so each stream reads on its own goroutine.
func startSweeper() (sweeper, error) { return nil, errors.ErrUnsupported }
