package report

import (
	"errors"
	"io"
	"os"
)

// WriteFiles writes the report as JSON and as HTML. An empty path omits that format.
func (report *Report) WriteFiles(jsonPath, htmlPath string) error {
	return errors.Join(
		WriteFile(jsonPath, report.WriteJSON),
		WriteFile(htmlPath, func(writer io.Writer) error { return WriteHTML(writer, report) }),
	)
}

// WriteFile creates path and fills it with writeContent. It does nothing if path is empty.
func WriteFile(path string, writeContent func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(writeContent(file), file.Close())
}
