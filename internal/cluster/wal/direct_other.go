//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// setDirectIO reports false: only Linux bypasses the page cache.
func setDirectIO(vfs.File, bool) bool { return false }
