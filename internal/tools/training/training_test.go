package training

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/testing/testutil"
)

var meanLengthByVerb = []struct {
	verb       string
	tokenCount float64
}{{"frob", 20}, {"twiddle", 150}, {"munge", 600}, {"grok", 5000}}

// generateRows returns rows whose length depends on a verb that the embedded model does not know.
// Every third request has a limit of 300 tokens.
func generateRows(t *testing.T, rowCount int) []Row {
	t.Helper()
	random := rand.New(rand.NewPCG(1, uint64(rowCount)))
	var log strings.Builder
	for index := range rowCount {
		class := meanLengthByVerb[random.IntN(len(meanLengthByVerb))]
		tokenCount, limit, reason := int(class.tokenCount*math.Exp(0.3*random.NormFloat64())), "null", "stop"
		if index%3 == 0 {
			limit = "300"
			if tokenCount > 300 {
				tokenCount, reason = 300, "length"
			}
		}
		fmt.Fprintf(&log, `{"prompt": "Please %s item %d", "output_tokens": %d, "max_tokens": %s, "finish_reason": %q, "source": "s%d"}`+"\n",
			class.verb, random.IntN(100000), tokenCount, limit, reason, index%2)
	}
	return readValidLog(t, log.String())
}

func runTraining(t *testing.T, rows []Row, options Options) (*predictor.Model, *Evaluation) {
	t.Helper()
	model, evaluation, err := Run(t.Context(), rows, options)
	if err != nil {
		t.Fatal(err)
	}
	return model, evaluation
}

func TestRunLearnsUnfamiliarTraffic(t *testing.T) {
	model, evaluation := runTraining(t, generateRows(t, 1500), Options{LeaveSourcesOut: true})
	for _, accuracy := range []Accuracy{evaluation.HeldOut[0], evaluation.HeldOut[2], evaluation.LeftOut[1], evaluation.LeftOutOnline[1]} {
		if math.IsNaN(accuracy.TauB+accuracy.MediumAUC) || accuracy.TauB < 0.65 || accuracy.MediumAUC < 0.98 {
			t.Errorf("expected tau-b of at least 0.65 and AUC of at least 0.98, actual %+v", accuracy)
		}
	}
	for _, bin := range evaluation.Calibration {
		if tolerance := 1.5 / math.Sqrt(float64(bin.RowCount)); math.Abs(bin.Predicted-bin.Observed) > tolerance {
			t.Errorf("expected a calibration error of at most %.2f, actual %+v", tolerance, bin)
		}
	}
	trained, err := predictor.New(predictor.Options{Model: model})
	if err != nil {
		t.Fatal(err)
	}
	for _, class := range meanLengthByVerb {
		median := trained.Predict(predictor.Input{Prompt: "Please " + class.verb + " item 50000", PromptTokenCount: 6}).ComputeMedian()
		if ratio := median / class.tokenCount; ratio < 0.75 || ratio > 1.33 {
			t.Errorf("median for %q: expected about %g, actual %g", class.verb, class.tokenCount, median)
		}
	}
}

func TestHeldOutLengthsDoNotAffectModel(t *testing.T) {
	rows := generateRows(t, 100)
	expected, _ := runTraining(t, rows, Options{})
	for index := range rows {
		if rows[index].isHeldOut() {
			rows[index].TokenCount = 1
		}
	}
	if actual, _ := runTraining(t, rows, Options{}); !bytes.Equal(expected.GetBytes(), actual.GetBytes()) {
		t.Error("expected an identical model after changing the held-out lengths")
	}
}

func TestSyntheticRowsTeachWordsThatTheLogLacks(t *testing.T) {
	synthetic := generateRows(t, 600)
	rows := slices.DeleteFunc(generateRows(t, 200), func(row Row) bool {
		return !row.isHeldOut() && strings.Contains(row.Input.Prompt, "grok")
	})
	_, evaluation := runTraining(t, rows, Options{SyntheticRows: synthetic})
	if actual := evaluation.HeldOut[0].MediumAUC; math.IsNaN(actual) || actual < 0.95 {
		t.Errorf("expected an AUC of at least 0.95, actual %g", actual)
	}
}

func TestSavedModelEvaluatesIdentically(t *testing.T) {
	rows := generateRows(t, 100)
	model, trained := runTraining(t, rows, Options{})
	parsed, err := predictor.ParseModel(model.GetBytes())
	if err != nil {
		t.Fatal(err)
	}
	_, reloaded := runTraining(t, rows, Options{Model: parsed})
	var expected, actual strings.Builder
	err = errors.Join(trained.WriteTables(&expected), reloaded.WriteTables(&actual))
	if err != nil || expected.String() != actual.String() || !strings.Contains(actual.String(), "s1 ") {
		t.Errorf("expected\n%s\nactual\n%s\nwith error %v", &expected, &actual, err)
	}
}

func TestRunRefusesUnusableInput(t *testing.T) {
	_, _, err := Run(t.Context(), nil, Options{})
	testutil.ExpectErrorContains(t, err, "none of the 0 rows")
	_, _, err = Run(t.Context(), generateRows(t, 19), Options{})
	testutil.ExpectErrorContains(t, err, "expected at least 20")
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err = Run(ctx, generateRows(t, 100), Options{})
	testutil.ExpectErrorContains(t, err, context.Canceled.Error())
}

func TestCheckOutputPath(t *testing.T) {
	path := writeLog(t, "")
	testutil.ExpectErrorContains(t, CheckOutputPath(path, "", path), "would overwrite the input")
	testutil.ExpectErrorContains(t, CheckOutputPath(path+".missing/model", path), "output directory")
}
