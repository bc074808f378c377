package profile

// TokenLimitBound is what is known of a token limit that a server does not reveal. It grows while the server runs, so
// it is no part of Profile. The zero value proves nothing. Its JSON is part of the stored format.
type TokenLimitBound struct {
	// Minimum is a number of tokens that one request can generate.
	Minimum int `json:"minimum,omitzero"`
	// IsExact is set if the server ends every reply there.
	IsExact bool `json:"is_exact,omitzero"`
}

// Merge returns the bound that permits the longer reply, or of two equal ones the exact one.
func (bound TokenLimitBound) Merge(other TokenLimitBound) TokenLimitBound {
	if other.Minimum > bound.Minimum || other.Minimum == bound.Minimum && other.IsExact {
		return other
	}
	return bound
}
