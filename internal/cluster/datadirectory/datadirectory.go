// Package datadirectory names the parts of a replica's data directory.
package datadirectory

// These are in the data directory itself.
const (
	// Replica holds all of a replica's data, so that one rename discards or replaces it.
	Replica = "replica"
	// Restored takes the place of an empty Replica at the next start.
	Restored = "restored"
)

// These are in Replica.
const (
	Log    = "log"
	State  = "state"
	Bodies = "bodies"
	// PredictorPrefix precedes the escaped name of a model.
	PredictorPrefix = "predictor-"
)
