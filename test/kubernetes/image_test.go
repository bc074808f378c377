//go:build external && linux

package kubernetes

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/validate"

	"lengthwise/internal/testing/testutil"
)

// image is an unpacked container image.
type image struct {
	root   string
	config v1.Config
}

func requireValue[Value any](value Value, err error) func(*testing.T) Value {
	return func(t *testing.T) Value {
		t.Helper()
		testutil.RequireNoError(t, err)
		return value
	}
}

// unpackImage validates and unpacks the output of scripts/build-image.
func unpackImage(t *testing.T) image {
	index := requireValue(layout.ImageIndexFromPath(os.Getenv("IMAGE_DIRECTORY")))(t)
	testutil.RequireNoError(t, validate.Index(index))
	platforms := requireValue(index.ImageIndex(requireValue(index.IndexManifest())(t).Manifests[0].Digest))(t)
	packed := requireValue(platforms.Image(requireValue(platforms.IndexManifest())(t).Manifests[0].Digest))(t)
	unpacked := image{root: t.TempDir(), config: requireValue(packed.ConfigFile())(t).Config}
	archive := mutate.Extract(packed)
	defer archive.Close()
	command := exec.Command("tar", "--extract", "--numeric-owner", "--directory", unpacked.root)
	command.Stdin, command.Stderr = archive, os.Stderr
	testutil.RequireNoError(t, command.Run())
	testutil.RequireNoError(t, os.Chmod(unpacked.root, 0o755))
	return unpacked
}

// buildPreviousImage returns an image with only the binary of the previous release.
func buildPreviousImage(t *testing.T, current image) image {
	previous := image{root: t.TempDir(), config: current.config}
	runScript(t, previous.root, []string{"BINARY=" + filepath.Join(os.Getenv("PREVIOUS_RELEASE_DIRECTORY"), "lengthwise")},
		`chmod 755 . && install -D "$BINARY" usr/local/bin/lengthwise`)
	return previous
}
