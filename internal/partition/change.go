package partition

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Setting is one live setting of a pool's scheduler. Any partition may write it, and the latest write wins.
type Setting struct {
	// Value is empty if the setting has been reset.
	Value   string `json:"value,omitzero"`
	Version uint64 `json:"version"`
}

// Change is an operator's edit of the Layout. It is idempotent, and its JSON is part of the peer format.
type Change struct {
	// IsDraining starts the drain of the partition that applies the change.
	IsDraining bool `json:"is_draining,omitzero"`
	// FencedClusterID names a member that is lost.
	FencedClusterID string `json:"fenced_cluster_id,omitzero"`
	// Settings holds values by model and key. An empty value resets its setting.
	Settings map[string]map[string]string `json:"settings,omitempty"`
}

// ApplyChange returns a Clone with change, which the partition clusterID makes.
func (layout *Layout) ApplyChange(clusterID string, change Change) (*Layout, error) {
	self, isMember := layout.FindMember(clusterID)
	if !isMember || self.HasLeft() {
		return nil, fmt.Errorf("partition with cluster_id=%s is no member of a cluster", clusterID)
	}
	next := layout.Clone()
	if change.IsDraining {
		next.RaiseState(self.Number, Draining)
	}
	if lost, exists := next.FindMember(change.FencedClusterID); exists && lost != self {
		next.RaiseState(lost.Number, Fenced)
	}
	if !slices.Equal(next.Members, layout.Members) &&
		!slices.ContainsFunc(next.Members, func(member Member) bool { return member.State == Active }) {
		return nil, fmt.Errorf("no active partition would remain beside %s; add one first", self.Name)
	}
	for model, values := range change.Settings {
		for key, value := range values {
			if current := next.Settings[model][key]; current.Value != value {
				next.mergeSetting(model, key, Setting{Value: value, Version: current.Version + 1})
			}
		}
	}
	return next, nil
}

func (layout *Layout) mergeSetting(model, key string, setting Setting) {
	current := layout.Settings[model][key]
	if cmp.Or(cmp.Compare(setting.Version, current.Version), cmp.Compare(setting.Value, current.Value)) > 0 {
		settings := map[string]Setting{}
		maps.Copy(settings, layout.Settings[model])
		settings[key], layout.Settings[model] = setting, settings
	}
}

// ListSettings returns the live settings by model and key, and a version that rises with every change of them.
func (layout *Layout) ListSettings() (values map[string]map[string]string, version uint64) {
	values = map[string]map[string]string{}
	if layout == nil {
		return values, 0
	}
	for model, settings := range layout.Settings {
		values[model] = map[string]string{}
		for key, setting := range settings {
			if version += setting.Version; setting.Value != "" {
				values[model][key] = setting.Value
			}
		}
	}
	return values, version
}
