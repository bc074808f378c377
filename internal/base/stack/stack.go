// Package stack lets a short-lived goroutine get its final stack at once. See journal/turn-cost.md.
package stack

// frameBytes makes the runtime select a stack of 16 KiB.
const frameBytes = 9 << 10

// Grow is the first call of a goroutine that is started for each request and makes deep calls. The runtime otherwise
// doubles its stack several times, and each time has to look up and adjust every frame.
//
//go:noinline
func Grow() {
	if isFrameUsed { // The frame is reserved but never cleared.
		var frame [frameBytes]byte
		useFrame(&frame)
	}
}

// isFrameUsed is always false. A constant would let the compiler remove the frame.
var isFrameUsed bool

//go:noinline
func useFrame(*[frameBytes]byte) {}
