package reconfiguration

import (
	"cmp"
	"slices"
	"sync/atomic"

	"lengthwise/internal/cluster/replication/schema"
)

// AddressBook decides between a member's configured and stored addresses. The one that the operator gave last applies.
// Only ResolveMember is safe for concurrent use.
type AddressBook struct {
	// overrides holds the configured members whose addresses replace the stored ones.
	overrides atomic.Pointer[schema.Membership]
	// listed holds the members of the latest configuration.
	listed *schema.Membership
	// stored holds the latest stored addresses of each member, also after its removal.
	stored map[string][3]string
}

// NewAddressBook returns a book in which every configured address applies.
func NewAddressBook(configured *schema.Membership) *AddressBook {
	book := &AddressBook{listed: configured, stored: make(map[string][3]string)}
	book.overrides.Store(configured)
	return book
}

// ResolveMember returns the name and the addresses that apply to a stored member.
func (book *AddressBook) ResolveMember(stored *schema.Member) *schema.Member {
	return cmp.Or(book.overrides.Load().FindMember(stored.Name), stored)
}

// RecordMembership ends the override of each member that has just been added again at other addresses. A recovering
// replica replays changes that may be older than its configuration, so it ends none.
//
// The result names the members that were added for the first time, at another peer address than the configured one.
// That is either another route to the member, or the address of a predecessor which was removed before the start.
func (book *AddressBook) RecordMembership(decided *schema.Membership, isRecovering bool) (ambiguousNames []string) {
	for _, member := range decided.Members {
		addresses := [3]string{member.ListenAddress, member.PeerAddress, member.AdminAddress}
		previous, isKnown := book.stored[member.Name]
		book.stored[member.Name] = addresses
		switch override := book.overrides.Load().FindMember(member.Name); {
		case override == nil || isKnown && previous == addresses || isRecovering:
		case isKnown:
			book.DropOverride(member.Name)
		case override.PeerAddress != member.PeerAddress:
			ambiguousNames = append(ambiguousNames, member.Name)
		}
	}
	return ambiguousNames
}

// DropOverride makes the stored addresses of name apply.
func (book *AddressBook) DropOverride(name string) {
	book.overrides.Store(book.overrides.Load().ReplaceMember(name, nil))
}

// RecordConfiguration applies the addresses of the replicas that the configuration has gained, and forgets those of the
// replicas that it has lost.
func (book *AddressBook) RecordConfiguration(configured *schema.Membership) {
	members := slices.DeleteFunc(slices.Clone(configured.Members), func(member *schema.Member) bool {
		return book.listed.FindMember(member.Name) != nil && book.overrides.Load().FindMember(member.Name) == nil
	})
	book.overrides.Store(&schema.Membership{Members: members})
	book.listed = configured
}
