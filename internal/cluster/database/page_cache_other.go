//go:build !linux

package database

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCachedPages only syncs file: this system has no call that removes a file from the page cache.
func DropCachedPages(file vfs.File) error { return file.SyncData() }
