package config

import "time"

// Streams configures token delivery to clients.
type Streams struct {
	KeepAlive    time.Duration `yaml:"keep_alive,omitempty"`
	AbandonAfter time.Duration `yaml:"abandon_after,omitempty"`
	// Coalescing is CoalescingAuto, CoalescingAlways or CoalescingNever.
	Coalescing string `yaml:"coalescing,omitempty"`
}

// Values of Streams.Coalescing.
const (
	CoalescingAuto   = "auto"
	CoalescingAlways = "always"
	CoalescingNever  = "never"
)

func newDefaultStreams() Streams {
	return Streams{AbandonAfter: 30 * time.Second, Coalescing: CoalescingAuto}
}
