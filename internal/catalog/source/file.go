package source

import (
	"bytes"
	"context"

	"lengthwise/internal/config"
)

// fileSource is a YAML or JSON list.
type fileSource struct{ config.Source }

func (source fileSource) GetName() string { return "file " + source.File }

// Watch compares the content, because a modification time can be too coarse, and parses only a changed one.
func (source fileSource) Watch(ctx context.Context, report func(Update)) {
	var (
		lastData   []byte
		lastResult error
	)
	pollList(ctx, report, func() (servers []config.Server, err error) {
		data, err := source.ReadFile()
		if err != nil {
			return nil, err
		}
		if lastResult != nil && bytes.Equal(data, lastData) {
			return nil, lastResult
		}
		servers, err = source.ParseFile(data)
		if lastData, lastResult = data, err; err == nil {
			lastResult = errUnchanged
		}
		return servers, err
	})
}
