// Package version identifies the build.
package version

import "runtime/debug"

// release is set by a release build: -ldflags "-X lengthwise/internal/base/version.release=v1.2.3".
var release string

// GetVersion returns the release, else the version that the Go toolchain derived from git, else "devel".
func GetVersion() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" && info.Main.Version != "(devel)" {
		return info.Main.Version
	}
	return "devel"
}
