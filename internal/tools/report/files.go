package report

import (
	"encoding/json"
	"errors"
	"io"
	"os"
)

// WriteFiles writes the report as JSON and as HTML. An empty path omits that format.
func (report *Report) WriteFiles(jsonPath, htmlPath string) error {
	return errors.Join(
		WriteJSONFile(jsonPath, report),
		WriteFile(htmlPath, func(writer io.Writer) error { return WriteHTML(writer, report) }),
	)
}

// WriteJSONFile writes value as indented JSON. It does nothing if path is empty.
func WriteJSONFile[Value any](path string, value Value) error {
	return WriteFile(path, func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	})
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
