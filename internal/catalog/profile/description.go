package profile

import "time"

// Description is the result of probing a server.
type Description struct {
	Profile
	// Prefill is the shortest time to the first token of a small prompt, or 0 if nothing was generated. It differs
	// between equal servers, so it is no part of Profile.
	Prefill time.Duration
}
