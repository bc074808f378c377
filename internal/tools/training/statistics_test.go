package training

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
)

func TestConcordanceMatchesDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for rowCount := range 100 {
		pairs := make([]valuePair, rowCount)
		var expected concordance
		for index := range pairs {
			pairs[index] = valuePair{float64(random.IntN(8)), float64(random.IntN(8))}
			for _, other := range pairs[:index] {
				predictedSign := float64(cmp.Compare(pairs[index].predicted, other.predicted))
				actualSign := float64(cmp.Compare(pairs[index].actual, other.actual))
				expected.netConcordantCount += predictedSign * actualSign
				expected.distinctPredictedCount += math.Abs(predictedSign)
				expected.distinctActualCount += math.Abs(actualSign)
			}
		}
		if actual := countConcordance(pairs); actual != expected {
			t.Fatalf("%d rows: expected %+v, actual %+v", rowCount, expected, actual)
		}
	}
}

func TestTauBAndAUCOfKnownSample(t *testing.T) {
	counts := countConcordance([]valuePair{{0.1, 0}, {0.4, 0}, {0.35, 1}, {0.8, 1}})
	if expected, actual := 2/math.Sqrt(6*4), counts.computeTauB(); actual != expected {
		t.Errorf("tau-b: expected %g, actual %g", expected, actual)
	}
	if actual := counts.computeAUC(); actual != 0.75 {
		t.Errorf("AUC: expected 0.75, actual %g", actual)
	}
}
