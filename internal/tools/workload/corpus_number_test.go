package workload

import (
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestCorpusAcceptsIntegersWithZeroFraction(t *testing.T) {
	var corpus Corpus
	testutil.RequireNoError(t, corpus.addRow([]byte(`{"prompt":"a","output_tokens":40.0}`)))
	testutil.ExpectEqual(t, "short prompt count", 1, len(corpus.short))
	testutil.ExpectErrorContains(t, corpus.addRow([]byte(`{"prompt":"a","output_tokens":1.5}`)), "expected an integer")
}
