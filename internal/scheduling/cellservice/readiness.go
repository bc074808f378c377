package cellservice

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/cluster/transport"
)

var (
	// ErrNoCapacity is the error of CheckReady on a replica that is not isolated.
	ErrNoCapacity = errors.New("no reachable cell has a healthy generation server")
	errIsolated   = errors.New("this replica is cut off from the cells or the generation servers")
)

// readinessState holds the latest answer to a ReadinessQuery.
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
	if service.IsMostlyIsolated() {
		return errIsolated
	}
	if _, age := service.readiness.getLastAnswer(); age > silenceTimeout+failoverTimeout { // It outlasts the failover of its cell.
		return ErrNoCapacity
	}
	return nil
}

// queryReadiness asks the replica that answered last and, if it is silent, the host of a random cell of each pool.
func (service *Service) queryReadiness() {
	replica, age := service.readiness.getLastAnswer()
	service.send(replica, transport.KindReadinessQuery, &ReadinessQuery{}, deferred)
	if age >= silenceTimeout {
		for _, layout := range service.getPools() {
			leader := service.getCellLeader(layout.cells[rand.IntN(len(layout.cells))].key)
			service.send(leader.replica, transport.KindReadinessQuery, &ReadinessQuery{}, deferred)
		}
	}
}

func (service *Service) handleReadinessQuery(from string, query *ReadinessQuery) {
	if query.IsAnswer {
		service.readiness.mutex.Lock()
		defer service.readiness.mutex.Unlock()
		service.readiness.replica, service.readiness.answerTime = from, time.Now()
	} else if slices.ContainsFunc(service.listHosts(), func(hosted *host) bool { return hosted.isReady.Load() }) {
		service.send(from, transport.KindReadinessQuery, &ReadinessQuery{IsAnswer: true}, deferred)
	}
}
