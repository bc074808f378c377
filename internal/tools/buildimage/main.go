// Command buildimage writes an OCI image layout with one image for each unpacked release archive. It needs neither a
// container engine nor a base image, and equal inputs give equal digests. scripts/build-image runs it.
//
// Usage: buildimage OUTPUT_DIRECTORY VERSION ARCHITECTURE=RELEASE_DIRECTORY...
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const userID = 65532

func main() {
	if err := writeLayout(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "buildimage:", err)
		os.Exit(1)
	}
}

func writeLayout(arguments []string) error {
	if len(arguments) < 3 {
		return errors.New("expected the arguments OUTPUT_DIRECTORY VERSION ARCHITECTURE=RELEASE_DIRECTORY")
	}
	outputDirectory, version := arguments[0], arguments[1]
	var index v1.ImageIndex = empty.Index
	for _, release := range arguments[2:] {
		architecture, releaseDirectory, _ := strings.Cut(release, "=")
		image, err := buildImage(releaseDirectory, architecture, version)
		if err != nil {
			return fmt.Errorf("build the image of %s: %w", release, err)
		}
		platform := &v1.Platform{OS: "linux", Architecture: architecture}
		index = mutate.AppendManifests(index, mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: platform}})
	}
	output, err := layout.Write(outputDirectory, empty.Index)
	if err != nil {
		return err
	}
	// Tools select one entry of a layout's own index, so the index of the platforms is nested in it.
	return output.AppendIndex(index, layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": version}))
}

func buildImage(releaseDirectory, architecture, version string) (v1.Image, error) {
	archive, err := buildFileSystem(releaseDirectory)
	if err != nil {
		return nil, err
	}
	openArchive := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil }
	layer, err := tarball.LayerFromOpener(openArchive, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
	if err != nil {
		return nil, err
	}
	image := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err = mutate.ConfigFile(image, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/local/bin/lengthwise"}, Env: []string{"PATH=/usr/local/bin"},
			User:         fmt.Sprintf("%d:%[1]d", userID),
			Volumes:      map[string]struct{}{"/var/lib/lengthwise": {}},
			ExposedPorts: map[string]struct{}{"8081/tcp": {}, "7081/tcp": {}, "9081/tcp": {}},
			Labels: map[string]string{
				"org.opencontainers.image.title": "Lengthwise", "org.opencontainers.image.version": version,
				"org.opencontainers.image.licenses": "Apache-2.0",
			},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

// buildFileSystem returns the tar archive of the image's only layer.
func buildFileSystem(releaseDirectory string) ([]byte, error) {
	var archive bytes.Buffer
	var errs []error
	writer := tar.NewWriter(&archive)
	addEntry := func(name string, mode int64, ownerID int, content []byte) {
		err := writer.WriteHeader(&tar.Header{Name: name, Mode: mode, Uid: ownerID, Gid: ownerID, Size: int64(len(content))})
		if err == nil {
			_, err = writer.Write(content)
		}
		errs = append(errs, err)
	}
	addReleaseFile := func(directory, name string, mode int64) {
		content, err := os.ReadFile(filepath.Join(releaseDirectory, name))
		errs = append(errs, err)
		addEntry(directory+name, mode, 0, content)
	}
	for name := range strings.FieldsSeq("etc/ etc/ssl/ etc/ssl/certs/ usr/ usr/local/ usr/local/bin/ usr/share/ " +
		"usr/share/doc/ usr/share/doc/lengthwise/ var/ var/lib/") {
		addEntry(name, 0o755, 0, nil)
	}
	addEntry("tmp/", 0o1777, 0, nil)
	addEntry("var/lib/lengthwise/", 0o700, userID, nil)
	addEntry("etc/ssl/certs/ca-certificates.crt", 0o644, 0, encodeAuthorities())
	addReleaseFile("usr/local/bin/", "lengthwise", 0o755)
	addReleaseFile("usr/share/doc/lengthwise/", "LICENSE", 0o644)
	addReleaseFile("usr/share/doc/lengthwise/", "THIRD_PARTY_NOTICES", 0o644)
	errs = append(errs, writer.Close())
	return archive.Bytes(), errors.Join(errs...)
}

// encodeAuthorities does not use the build host's certificate authorities, which may include private ones.
func encodeAuthorities() []byte {
	encoded := []byte("# Mozilla's root certificates, under the Mozilla Public License 2.0.\n")
	for root := range bundle.Roots() {
		if root.Constraint == nil { // A PEM file cannot express a constraint.
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return encoded
}
