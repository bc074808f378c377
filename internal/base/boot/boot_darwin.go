package boot

import "golang.org/x/sys/unix"

// ReadID returns a value that changes with each boot.
func ReadID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }
