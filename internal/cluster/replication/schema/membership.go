package schema

import (
	"cmp"
	"slices"
)

// FindMember returns nil if name is no member. Like the other methods that only read, it accepts a nil Membership.
func (x *Membership) FindMember(name string) *Member {
	for _, member := range x.GetMembers() {
		if member.Name == name {
			return member
		}
	}
	return nil
}

// ReplaceMember returns a copy in which name is added, replaced or, if replacement is nil, removed.
func (x *Membership) ReplaceMember(name string, replacement *Member) *Membership {
	members := slices.DeleteFunc(slices.Clone(x.Members), func(member *Member) bool { return member.Name == name })
	if replacement != nil {
		members = append(members, replacement)
	}
	slices.SortFunc(members, func(left, right *Member) int { return cmp.Compare(left.Name, right.Name) })
	return &Membership{Revision: x.Revision, Members: members}
}

// ListNames returns the sorted names of all members.
func (x *Membership) ListNames() []string {
	var names []string
	for _, member := range x.GetMembers() {
		names = append(names, member.Name)
	}
	return names
}

// ListVoterNames returns the sorted names of the members that count toward a quorum.
func (x *Membership) ListVoterNames() []string {
	var names []string
	for _, member := range x.GetMembers() {
		if !member.Learner {
			names = append(names, member.Name)
		}
	}
	return names
}
