//go:build !linux && !darwin

package syncmarker

import "errors"

func getDefaultDirectory() string { return "" }

func checkFileSystem(string) error { return errors.ErrUnsupported }
