package boot

import (
	"os"
	"strings"
)

// ReadID returns a value that changes with each boot.
func ReadID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}
