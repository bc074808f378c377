//go:build phasetrace

package phasetrace

import (
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// IsEnabled is true in this build. Each process writes HOST-PID.phases in $LENGTHWISE_TRACE_DIRECTORY.
const IsEnabled = true

const flushInterval = 200 * time.Millisecond

var (
	mutex         sync.Mutex
	pendingEvents []Event
	startWriter   = sync.OnceFunc(func() { go writeEvents() })
)

func appendEvent(event Event) {
	startWriter()
	mutex.Lock()
	defer mutex.Unlock()
	pendingEvents = append(pendingEvents, event)
}

func writeEvents() {
	host, _ := os.Hostname()
	name := fmt.Sprintf("%s-%d.phases", host, os.Getpid())
	file, err := os.Create(filepath.Join(os.Getenv("LENGTHWISE_TRACE_DIRECTORY"), name))
	for err == nil {
		time.Sleep(flushInterval)
		mutex.Lock()
		events := pendingEvents
		pendingEvents = nil
		mutex.Unlock()
		if len(events) > 0 {
			err = binary.Write(file, binary.LittleEndian, events)
		}
	}
	log.Fatalf("write phase trace: %v", err)
}
