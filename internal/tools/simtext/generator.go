package simtext

// GreedySeed imitates greedy decoding: each word then depends only on the text before it.
const GreedySeed = 1<<64 - 1

// Generator produces one attempt at a reply.
type Generator struct {
	position    Verifier
	randomState uint64
}

// NewGenerator returns a Generator that continues prefix, which may be empty or
// end inside a token. Different seeds give different texts. The error wraps
// ErrCorrupt if prefix is not a valid prefix of reply.
func NewGenerator(reply Reply, prefix string, seed uint64) (Generator, error) {
	generator := Generator{position: NewVerifier(reply), randomState: seed}
	err := generator.position.AppendString(prefix)
	return generator, err
}

// GenerateToken returns the next token, or "" after the last one. If the prefix
// ended inside a token, the first call returns the rest of that token.
func (g *Generator) GenerateToken() string {
	position := &g.position
	if token := position.remainder; token != "" || g.GetRemainingCount() == 0 {
		position.remainder = ""
		return token
	}
	randomBits := mixBits(position.chain.hash)
	if g.randomState != GreedySeed {
		g.randomState = mixBits(g.randomState)
		randomBits = g.randomState
	}
	token := position.chain.appendWord(position.chain.getWordIndex(int(randomBits % variantCount)))
	if !position.needsSpace {
		position.needsSpace = true
		return token[1:]
	}
	return token
}

// GetTokenCount returns the number of complete tokens so far, including the prefix.
func (g *Generator) GetTokenCount() int { return g.position.GetTokenCount() }

// GetRemainingCount returns the number of tokens that GenerateToken has yet to return.
func (g *Generator) GetRemainingCount() int {
	return max(0, g.position.chain.expectedCount-g.GetTokenCount())
}

// GetChecksum returns what Verifier.GetChecksum returns for the text so far.
func (g *Generator) GetChecksum() uint64 { return g.position.GetChecksum() }

// IsInsideToken reports whether the prefix ended inside a token whose rest has not been generated.
func (g *Generator) IsInsideToken() bool { return g.position.remainder != "" }
