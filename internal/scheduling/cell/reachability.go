package cell

import (
	"time"

	"lengthwise/internal/scheduling/capacity"
)

// A silent stream may be a long prefill, and a late health check a busy engine, so both need timeouts of seconds.
// A host's kernel accepts a connection however busy the engine is, so a ping, which only opens one, tells a lost
// machine from a slow one within a few round trips. Machines fail together, so any sign of a loss pings them all.

const (
	// PingInterval separates the connection attempts of one ping, so that a lost packet does not fail it.
	PingInterval = 100 * time.Millisecond
	// minPingTimeout allows three attempts. Twice the usual round trip is added to it.
	minPingTimeout = 5 * PingInterval / 2
	// pingDelay is the silence of a server with attempts after which it is pinged: one missed progress report.
	pingDelay = 2 * TickInterval
)

// PingResult answers an element of Output.Pings, every PingInterval until one has IsFinal set.
type PingResult struct {
	Server string
	// Duration is the time since the start of the ping for which the caller has been running.
	Duration time.Duration
	// IsAnswered means that the host has accepted or refused a connection. It implies IsFinal.
	IsAnswered, IsFinal bool
}

// PingAll reports that a machine outside the cell, such as a replica, has become silent.
type PingAll struct{}

// pingState is a server's latest ping.
type pingState struct {
	isRunning bool
	// isSpeculative is set if the server's own silence was not the reason.
	isSpeculative         bool
	startTime, answerTime time.Time
	// duration is that of the last answered ping.
	duration time.Duration
}

func (PingAll) applyTo(cell *Cell) {
	for _, server := range cell.servers {
		if cell.now.Sub(server.ping.answerTime) >= PingInterval {
			cell.startPing(server, true)
		}
	}
}

// requestDuePing runs at each tick.
func (cell *Cell) requestDuePing(server *server) {
	if len(server.jobs) == 0 {
		return
	}
	silence := min(cell.now.Sub(server.jobs[0].attempt.GrantTime), cell.now.Sub(server.capacity.GetProgressTime()),
		cell.now.Sub(server.ping.answerTime))
	if silence >= pingDelay {
		cell.startPing(server, false)
	}
}

func (cell *Cell) startPing(server *server, isSpeculative bool) {
	if ping := &server.ping; !ping.isRunning && server.isMonitored() && server.state != capacity.StateDown {
		ping.isRunning, ping.isSpeculative, ping.startTime = true, isSpeculative, cell.now
		cell.output.Pings = append(cell.output.Pings, server.URL)
	}
}

func (input PingResult) applyTo(cell *Cell) {
	server := cell.serversByURL[input.Server]
	if server == nil {
		return
	}
	ping := &server.ping
	ping.isRunning = !input.IsFinal
	switch {
	case input.IsAnswered:
		ping.answerTime, ping.duration = cell.now, input.Duration
	case server.state == capacity.StateDown || server.capacity.GetProgressTime().After(ping.startTime):
	case !ping.isSpeculative && input.Duration > ping.duration:
		ping.isSpeculative = true
		PingAll{}.applyTo(cell)
	case cell.isPingOverdue(server, input.Duration):
		cell.markUnreachable(server)
	}
}

// isPingOverdue needs another server that has answered meanwhile. Without one this replica may be the one that is
// cut off, and the jobs have nowhere to go.
func (cell *Cell) isPingOverdue(pinged *server, duration time.Duration) bool {
	var total, count time.Duration
	for _, server := range cell.servers {
		if !server.ping.answerTime.Before(pinged.ping.startTime) && server != pinged {
			total, count = total+server.ping.duration, count+1
		}
	}
	return count > 0 && duration >= minPingTimeout+2*max(total/count, pinged.ping.duration)
}

// markUnreachable moves the jobs that can continue elsewhere. The others would fail, so they keep their own timeouts.
func (cell *Cell) markUnreachable(server *server) {
	server.cause, server.checkTime = "the host accepts no connection", cell.now
	server.capacity.RecordCheck(capacity.CheckFailed, cell.now)
	server.recordReachability(false)
	cell.publishServer(server)
	for _, job := range server.jobs {
		if job.Continuable {
			cell.addDecision(Decision{Job: job.ID, Action: ActionServerSuspected})
			cell.addDecision(Decision{Job: job.ID, Action: ActionPreempt})
		}
	}
}
