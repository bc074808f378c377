package request

import "cmp"

// GetServedModel returns the name that responses show: the adapter's, or else the pool's. spec may be nil.
func (spec *Spec) GetServedModel() string { return cmp.Or(spec.GetAdapter(), spec.GetModel()) }
