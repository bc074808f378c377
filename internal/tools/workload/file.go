package workload

import (
	"io"

	"lengthwise/internal/base/textfile"
)

func readTextFile(path string) ([]byte, error) {
	file, err := textfile.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}
