//go:build !linux

package database

import "github.com/cockroachdb/pebble/v2/vfs"

// SyncData is file.SyncData.
func SyncData(file vfs.File) error { return file.SyncData() }
