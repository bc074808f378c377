package catalog

import (
	"time"

	"lengthwise/internal/catalog/profile"
)

// State tells whether a server may get requests. The values are part of the stored format.
type State string

// The states of a server.
const (
	// Pending is the state of a server that has yet to be described.
	Pending State = "pending"
	// InService is the state of a server that has been described since its last outage.
	InService State = "in_service"
	// Down is the state of a server that does not answer. It is identified again when it does.
	Down State = "down"
	// Rejected is the state of a server that answers, but does not fit its pool.
	Rejected State = "rejected"
)

// NoCell is the Cell of an entry that only remembers a drain or a removal.
const NoCell = -1

// Server is the entry of one URL in a pool. It is a comparable value, and its JSON is part of the stored format.
type Server struct {
	URL string `json:"url"`
	// Slots is the number of slots that a cell may grant. HeldSlotCount counts the server's other slots, which replies
	// hold that started under another pool or URL.
	Slots         int `json:"slots,omitzero"`
	HeldSlotCount int `json:"held_slot_count,omitzero"`
	// Zone is empty if it is unknown.
	Zone string `json:"zone,omitzero"`
	// IsPreemptible is set if the server's provider may reclaim it at short notice.
	IsPreemptible bool  `json:"is_preemptible,omitzero"`
	State         State `json:"state"`
	// Reason tells why the server is not in service.
	Reason string `json:"reason,omitzero"`
	// IsDraining is set if an operator has drained the server. It then finishes its attempts and gets no others.
	IsDraining bool `json:"is_draining,omitzero"`
	// IsLeaving is set with HasNotice, or if the server passes to another partition. Its attempts should move at once.
	IsLeaving bool `json:"is_leaving,omitzero"`
	// Profile is the result of the last description, or 0. It outlasts an outage.
	Profile profile.ID   `json:"profile,omitzero"`
	Label   LabelBinding `json:"label,omitzero"`

	// Only the controller reads Origin and Process.
	Origin  Origin  `json:"origin,omitzero"`
	Process Process `json:"process,omitzero"`

	// An Editor maintains the following fields.

	// Epoch is the version in which the server last entered service.
	Epoch uint64 `json:"epoch,omitzero"`
	// LeaveVersion is the version that set IsLeaving, or 0.
	LeaveVersion uint64 `json:"leave_version,omitzero"`
	// Cell is an index of Pool.Cells, or NoCell. CellVersion is the version that assigned it.
	Cell        int    `json:"cell"`
	CellVersion uint64 `json:"cell_version,omitzero"`
}

// Origin tells why a pool has an entry for a URL.
type Origin struct {
	// Source names the source that lists the server, or is empty. ListedSlots, Revision and UID come from it.
	Source      string `json:"source,omitzero"`
	ListedSlots int    `json:"listed_slots,omitzero"`
	Revision    string `json:"revision,omitzero"`
	UID         string `json:"uid,omitzero"`
	// IsTerminating is set if that source has announced the server's end.
	IsTerminating bool `json:"is_terminating,omitzero"`
	// IsAdded is set if an operator has added the server, which then needs no source. AddedSlots is 0 for the default.
	IsAdded    bool `json:"is_added,omitzero"`
	AddedSlots int  `json:"added_slots,omitzero"`
	// WasListed is set once any source has listed the server.
	WasListed bool `json:"was_listed,omitzero"`
	// IsRemoved is set if an operator has taken the server out of the pool, although a source may list it.
	IsRemoved bool `json:"is_removed,omitzero"`
	// IsRemovalPending is set while a server that an operator removes drains, because no other can continue its replies.
	IsRemovalPending bool `json:"is_removal_pending,omitzero"`
}

// Process is what is known of the process that last answered at a URL.
type Process struct {
	Identity profile.Identity `json:"identity,omitzero"`
	// HasExited is set if the URL has refused a connection since then.
	HasExited bool `json:"has_exited,omitzero"`
	// IsShuttingDown is set while the sidecar of a server in service gives notice.
	IsShuttingDown bool `json:"is_shutting_down,omitzero"`
	// ProbeOptions is a digest of the configuration with which the process was described, or 0 if it needs a
	// description.
	ProbeOptions uint64 `json:"probe_options,omitzero"`
	// Prefill is that of the last profile.Description.
	Prefill time.Duration `json:"prefill,omitzero"`
	// TokenLimit is what replies have shown since that description.
	TokenLimit profile.TokenLimitBound `json:"token_limit,omitzero"`
}

// IsActive reports whether the server may get new attempts. It is false for nil.
func (server *Server) IsActive() bool {
	return server.HasCell() && server.State == InService && !server.IsDraining && !server.IsLeaving && server.Slots > 0
}

// HasNotice reports whether the server's source or sidecar has announced its end.
func (server *Server) HasNotice() bool {
	return server.Origin.IsTerminating || server.Process.IsShuttingDown
}

// IsLastResort reports whether an inactive server may run the replies of a profile that has no active one.
func (server *Server) IsLastResort() bool {
	return server.State == InService && (server.HasNotice() || server.IsDraining && !server.IsLeaving)
}

// HasCell is false for nil.
func (server *Server) HasCell() bool { return server != nil && server.Cell != NoCell }

// CountSlots returns the number of generations that the server runs at once. It is 0 if nothing lists the server.
func (server *Server) CountSlots() int { return server.Slots + server.HeldSlotCount }

// IsMember reports whether the server belongs to its pool, and thus has a cell once its delta is built.
func (server *Server) IsMember() bool { return server.CountSlots() > 0 && !server.Origin.IsRemoved }
