package cell

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

// contextLengthTimeout bounds the time for which a job that needs the longest context waits for the listing of a
// server that the cell has taken over.
const contextLengthTimeout = time.Minute

// ContextComparison relates the context length of one server to the longest in its pool.
type ContextComparison struct {
	// Length and MaxLength are 0 if they are unknown.
	Length, MaxLength int
	// IsPending is set while any server of the pool may be about to report its length.
	IsPending bool
}

// IsShort reports whether another server is known to have a longer context.
func (comparison ContextComparison) IsShort() bool {
	return comparison.Length > 0 && comparison.Length < comparison.MaxLength
}

// MayBeShort reports whether another server has, or may be about to report, a longer context.
func (comparison ContextComparison) MayBeShort() bool {
	return comparison.IsPending || comparison.Length < comparison.MaxLength
}

// HasPendingContextLength reports whether any server may be about to report its context length.
func (cell *Cell) HasPendingContextLength() bool {
	return slices.ContainsFunc(cell.servers, cell.isContextLengthPending)
}

func (cell *Cell) isContextLengthPending(server *server) bool {
	return server.contextLength == 0 && cell.now.Before(server.contextLengthDeadline)
}

func (server *server) recordContextLength(result *CheckResult) {
	server.contextLength = cmp.Or(result.ContextLength, server.contextLength)
	switch {
	case server.capacity.GetState() == capacity.StateDown: // The server may return with another configuration.
		server.hasCurrentListing = false
	case result.Status == capacity.CheckPassed && !result.HasListingFailed:
		server.hasCurrentListing, server.contextLengthDeadline = true, time.Time{}
	}
}

// mustFinishJobs reports whether a preempted job could not return to server, and might exceed the context of all others.
func (cell *Cell) mustFinishJobs(server *server) bool {
	if server.isActive() {
		return false
	}
	if server.contextLength == 0 { // A new cell does not ask a removed server.
		return cell.maxUsableContextLength > 0
	}
	return server.contextLength > cell.maxUsableContextLength
}

// GetMaxContextLength returns the longest known context of any server, or 0.
func (cell *Cell) GetMaxContextLength() int { return cell.scheduler.GetMaxContextLength() }

// MapContextLengths returns the known context lengths by server URL, or nil if all servers have the same.
func (cell *Cell) MapContextLengths() map[string]uint32 {
	isMixed := false
	for _, server := range cell.servers {
		isMixed = isMixed || server.contextLength != cell.servers[0].contextLength
	}
	if !isMixed {
		return nil
	}
	lengths := map[string]uint32{}
	for _, server := range cell.servers {
		if server.contextLength > 0 {
			lengths[server.url] = uint32(server.contextLength)
		}
	}
	return lengths
}

func (cell *Cell) inheritContextLengths(lengths map[string]uint32) {
	for _, server := range cell.servers {
		if length := lengths[server.url]; length > 0 && server.contextLength == 0 {
			server.contextLength = int(length)
			cell.publishServer(server)
		}
	}
}

// LacksSuitableServer reports whether servers are in service, but none of them can run the admitted job.
func (cell *Cell) LacksSuitableServer(id scheduler.JobID) bool {
	return cell.scheduler.LacksSuitableServer(id)
}
