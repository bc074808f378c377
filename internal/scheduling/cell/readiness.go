package cell

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	capacityProbeInterval = 250 * time.Millisecond
	// readinessLifetime keeps a replica ready through the failover of a cell.
	readinessLifetime = 3 * time.Second
)

var (
	errNoCapacity = errors.New("no reachable cell has a healthy generation server")
	errIsolated   = errors.New("this replica is cut off from the cells or the generation servers")
)

// readinessState holds the latest answer to a CapacityProbe.
type readinessState struct {
	mutex      sync.Mutex
	replica    string
	answerTime time.Time
}

func (state *readinessState) getLastAnswer() (replica string, age time.Duration) {
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return state.replica, time.Since(state.answerTime)
}

// CheckReady returns nil if some pool has a reachable cell with a healthy server. It needs no open session.
func (service *Service) CheckReady() error {
	if service.IsIsolated() {
		return errIsolated
	}
	if _, age := service.readiness.getLastAnswer(); age > readinessLifetime {
		return errNoCapacity
	}
	return nil
}

// probeCapacity asks the replica that answered last and, if its answer is overdue, the host of a random cell of each pool.
func (service *Service) probeCapacity() {
	replica, age := service.readiness.getLastAnswer()
	if age >= capacityProbeInterval {
		service.send(replica, kindCapacityProbe, &CapacityProbe{})
	}
	if age >= 2*capacityProbeInterval {
		for model, layout := range service.getPools() {
			service.send(service.getHost(cellKey{model, rand.IntN(layout.cellCount)}).replica, kindCapacityProbe, &CapacityProbe{})
		}
	}
}

func (service *Service) handleCapacityProbe(from string, probe *CapacityProbe) {
	if probe.IsAnswer {
		service.readiness.mutex.Lock()
		defer service.readiness.mutex.Unlock()
		service.readiness.replica, service.readiness.answerTime = from, time.Now()
	} else if slices.ContainsFunc(service.listCells(), (*cell).hasVerifiedCapacity) {
		service.send(from, kindCapacityProbe, &CapacityProbe{IsAnswer: true})
	}
}

func (cell *cell) hasVerifiedCapacity() bool {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	for _, server := range cell.servers {
		// An ejected server counts: without requests it would never pass its trial.
		if server.isActive() && server.state != ServerDown && server.hasPassedCheck {
			return !cell.isRecovering() && !cell.layout.isRemoved
		}
	}
	return false
}
