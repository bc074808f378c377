package profile

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

// Identity is what a server reveals about itself without a generation. A server whose Identity has changed is another
// server, although an unchanged one proves nothing. It is a comparable value, and its JSON is part of the stored format.
type Identity struct {
	// Engine, Model and Revision come from the server's list of models. Without one, a Profile may still have them.
	Engine   Engine `json:"engine,omitzero"`
	Model    string `json:"model,omitzero"`
	Revision string `json:"revision,omitzero"`
	// ContextLength is the limit that the server lists, which can exceed that of Profile.
	ContextLength int `json:"context_length,omitzero"`
	// Instance differs between two processes at one address. It is empty if the engine has revealed no such value.
	Instance string `json:"instance,omitzero"`
}

// Matches reports whether both values may stem from one process. A busy engine does not always reveal its Instance.
func (identity Identity) Matches(other Identity) bool {
	if identity.Instance == "" || other.Instance == "" {
		identity.Instance = other.Instance
	}
	return identity == other
}

// ComputeFingerprint returns a digest of everything but Instance. It is the same in every release.
func (identity Identity) ComputeFingerprint() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s\x00%s\x00%s\x00%d",
		identity.Engine, identity.Model, identity.Revision, identity.ContextLength))
	return fmt.Sprintf("%x", digest[:8])
}

// JoinFingerprint restricts a fingerprint to the process with the given Instance, unless that is empty.
func JoinFingerprint(fingerprint, instance string) string {
	return strings.TrimSuffix(fingerprint+"/"+instance, "/")
}

// SplitFingerprint returns the arguments of JoinFingerprint.
func SplitFingerprint(joined string) (fingerprint, instance string) {
	fingerprint, instance, _ = strings.Cut(joined, "/")
	return fingerprint, instance
}
