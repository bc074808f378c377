package runtimetuning

import "runtime"

// processorHolder keeps one processor in the running state, on a thread that sleeps.
//
// The runtime's monitor thread parks whenever every processor is idle. The next system call wakes it, and it then
// polls every 20 µs until they are idle again, which took 13% of a lightly loaded replica's CPU time. While one
// processor runs, it never parks and settles at one poll per 10 ms. The price is that a system call that blocks
// unannounced keeps its processor for up to 20 ms. See journal/runtime-tuning.md.
type processorHolder struct {
	// released is nil unless a processor is held.
	released chan struct{}
}

func (holder *processorHolder) hold() {
	if holder.released != nil {
		return
	}
	released := make(chan struct{})
	holder.released = released
	go func() {
		for {
			select {
			case <-released:
				return
			default:
				sleepOnProcessor()
				runtime.Gosched()
			}
		}
	}()
}

func (holder *processorHolder) release() {
	if holder.released != nil {
		close(holder.released)
		holder.released = nil
	}
}
