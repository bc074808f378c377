package catalog

import "lengthwise/internal/catalog/profile"

// unmatchedInstance is the Instance of no process.
const unmatchedInstance = "none"

// LabelBinding ties a source's revision label to the first process that answered under it. A source knows only
// addresses, and may learn late that another process has one. The zero value is a label without a process.
type LabelBinding struct {
	Revision string `json:"revision,omitzero"`
	// Instance is that of the process. Without one, IsBroken is set once another process may have taken its place.
	Instance string `json:"instance,omitzero"`
	IsBroken bool   `json:"is_broken,omitzero"`
}

// BindLabel records that the process with identity has answered. A changed label waits for the next process.
func (server *Server) BindLabel(identity profile.Identity) {
	binding := &server.Label
	if binding.Revision != "" && !server.Process.Identity.Matches(identity) {
		server.BreakLabel()
	}
	isSuccessor := binding.IsBroken || binding.Instance != "" && identity.Instance != "" &&
		binding.Instance != identity.Instance
	switch label := server.Origin.Revision; {
	case label == "":
		*binding = LabelBinding{}
	case binding.Revision == "", binding.Revision != label && isSuccessor:
		*binding = LabelBinding{Revision: label, Instance: identity.Instance}
	case binding.IsBreakable(): // A busy engine may reveal it late.
		binding.Instance = identity.Instance
	}
}

// IsBreakable reports whether the binding holds, but has no Instance by which to recognize its process again.
func (binding LabelBinding) IsBreakable() bool {
	return binding.Revision != "" && binding.Instance == "" && !binding.IsBroken
}

// BreakLabel precedes a period in which the process may be replaced.
func (server *Server) BreakLabel() {
	server.Label.IsBroken = server.Label.IsBroken || server.Label.IsBreakable()
}

// HasUnprovenLabel reports whether the source's label may describe another process than the last that answered.
func (server *Server) HasUnprovenLabel() bool {
	binding := server.Label
	return server.Origin.Revision != "" && binding.Revision != "" && (binding.Revision != server.Origin.Revision ||
		binding.IsBroken || binding.Instance != "" && binding.Instance != server.Process.Identity.Instance)
}

// BuildServerProfile returns the profile with the given ID for a request to url, or the zero Profile. If its revision
// rests on a label, its Fingerprint matches only the process to which that label is bound.
func (pool *Pool) BuildServerProfile(url string, id profile.ID) (built profile.Profile) {
	if found := pool.FindProfile(id); found != nil {
		built = found.Profile
	}
	switch server := pool.FindServer(url); {
	case !built.IsLabelled:
	case server == nil || server.State != InService || server.Profile != id:
		built.Fingerprint = profile.JoinFingerprint(built.Fingerprint, unmatchedInstance)
	default:
		built.Fingerprint = profile.JoinFingerprint(built.Fingerprint, server.Label.Instance)
	}
	return built
}
