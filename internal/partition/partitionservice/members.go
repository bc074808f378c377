package partitionservice

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"lengthwise/internal/partition"
)

var errNotFounded = errors.New("it is not founded; start all of its replicas, and run `lengthwise init`")

// GetName returns the name of the local partition, which is empty in a cluster without partitions.
func (service *Service) GetName() string { return service.local.Load().Name }

// FindSelf returns false while the local partition has no number.
func (service *Service) FindSelf() (_ partition.Member, isMember bool) {
	view, local := service.GetView(), service.local.Load()
	if view.Layout == nil {
		return partition.Member{Name: local.Name, ClusterID: local.ClusterID}, local.IsOriginal
	}
	return view.Layout.FindMember(local.ClusterID)
}

// GetNumber returns false while the local partition has no number, and after it has left.
func (service *Service) GetNumber() (_ partition.Number, isValid bool) {
	self, isMember := service.FindSelf()
	return self.Number, isMember && !self.HasLeft()
}

// ListConfiguredNames returns the partitions of the configuration, in ascending order.
func (service *Service) ListConfiguredNames() []string {
	return service.options.GetIdentity().ConfiguredNames
}

// ListNames returns, in ascending order, the members that have not left and the configured partitions that may join.
func (service *Service) ListNames() []string {
	layout := service.GetView().Layout
	names := slices.DeleteFunc(service.ListConfiguredNames(), func(name string) bool {
		member, _ := layout.FindName(name)
		summary, isReachable := service.findSummary(name)
		return member.HasLeft() && (!isReachable || summary.ClusterID == member.ClusterID)
	})
	for _, member := range layout.ListMembers() {
		if !member.HasLeft() {
			names = append(names, member.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// findSummary is Watcher.FindSummary for any partition.
func (service *Service) findSummary(name string) (_ *partition.Summary, isReachable bool) {
	if local := service.local.Load(); name == local.Name {
		return local, local.IsServing
	}
	return service.FindSummary(name)
}

// IsFounded reports whether a partition needs no founding. A member that has lost its data must be fenced first, and
// one that has left needs it only if its replicas have answered without data.
func (service *Service) IsFounded(name string) bool {
	member, isMember := service.GetView().Layout.FindName(name)
	if summary, _ := service.findSummary(name); summary != nil && (!isMember || member.HasLeft()) {
		return summary.ClusterID != ""
	}
	return isMember
}

// CheckCandidate returns nil if the replicas of a configured partition have a number or have left, and otherwise the
// reason why they have none.
func (service *Service) CheckCandidate(name string) error {
	layout := service.GetView().Layout
	member, isMember := layout.FindName(name)
	summary, isReachable := service.findSummary(name)
	switch {
	case isMember && (!isReachable || summary.ClusterID == member.ClusterID):
		return nil
	case summary != nil && summary.ClusterID == "":
		return errNotFounded
	case !isReachable:
		return errors.New("no majority of its replicas answers")
	}
	for _, other := range service.ListNames() {
		published, isReachable := service.findSummary(other)
		switch {
		case published != nil && !service.IsFounded(other):
			return fmt.Errorf("it waits for partition %s: %w", other, errNotFounded)
		case !isReachable:
			return fmt.Errorf("it waits for partition %s", other)
		case other == name || published.Layout == nil:
		case !slices.Contains(published.ConfiguredNames, name):
			return fmt.Errorf("the configuration of partition %s does not list it; run `lengthwise reload`", other)
		default:
			if err := published.Layout.CheckCandidate(published.Identity, summary.Identity); err != nil {
				return err
			}
		}
	}
	return errors.New("it waits for its number; every replica's configuration must list the same partitions")
}

// CheckMemberData returns an error if the replicas of a member have answered the last poll, and none had data.
func (service *Service) CheckMemberData() error {
	for _, member := range service.GetView().Layout.ListMembers() {
		if summary, _ := service.findSummary(member.Name); summary != nil && summary.ClusterID == "" && !member.HasLeft() {
			return fmt.Errorf("partition %s was founded, but its running replicas have no data; start one that has it, "+
				"restore a backup, or run `lengthwise partition fence %[1]s` if it is lost", member.Name)
		}
	}
	return nil
}

// CheckAllMembers returns the first error of CheckCandidate. The local partition goes first, because no other has a
// number in its view until it has one itself.
func (service *Service) CheckAllMembers() error {
	for _, name := range append([]string{service.GetName()}, service.ListConfiguredNames()...) {
		if err := service.CheckCandidate(name); err != nil {
			return fmt.Errorf("partition %s has not joined: %w", name, err)
		}
	}
	return nil
}

// CheckMember returns the reason why GetNumber returns false, or nil.
func (service *Service) CheckMember() error {
	switch self, isMember := service.FindSelf(); {
	case isMember && self.HasLeft():
		return fmt.Errorf("partition %s is %s", self.Name, self.State)
	case isMember:
		return nil
	}
	name := service.GetName()
	return fmt.Errorf("partition %s has not joined: %w", name,
		cmp.Or(service.CheckCandidate(name), errors.New("this replica has yet to learn its number")))
}
