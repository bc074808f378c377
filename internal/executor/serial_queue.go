package executor

import "sync"

// serialQueue runs functions one at a time, in order. It has a goroutine only while it has work, so a
// stream that only relays tokens costs no stack. The zero value holds its functions back until start.
type serialQueue struct {
	mutex     sync.Mutex
	functions []func()
	// isIdle is set while nobody runs the functions, from start on.
	isIdle bool
}

// post queues function for another goroutine. It may be called under any lock.
func (queue *serialQueue) post(function func()) {
	if queue.add(function) {
		go queue.drain()
	}
}

// run is post for a caller that holds no lock. If the queue is idle, it runs function without a wake-up.
func (queue *serialQueue) run(function func()) {
	if queue.add(function) {
		queue.drain()
	}
}

// start runs the functions that were posted so far, and then function, on the caller's goroutine.
func (queue *serialQueue) start(function func()) {
	queue.add(function)
	queue.drain()
}

// add reports whether the caller must drain the queue.
func (queue *serialQueue) add(function func()) (mustDrain bool) {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.functions = append(queue.functions, function)
	mustDrain, queue.isIdle = queue.isIdle, false
	return mustDrain
}

func (queue *serialQueue) drain() {
	for {
		queue.mutex.Lock()
		functions := queue.functions
		queue.functions, queue.isIdle = nil, len(functions) == 0
		queue.mutex.Unlock()
		if len(functions) == 0 {
			return
		}
		for _, function := range functions {
			function()
		}
	}
}
