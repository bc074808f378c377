package predictor

import (
	"errors"
	"slices"
	"testing"
)

func saveState(t *testing.T, predictor *Predictor) []byte {
	t.Helper()
	data, err := predictor.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestStateSurvivesRestart(t *testing.T) {
	original, restarted := newTestPredictor(t, Options{}), newTestPredictor(t, Options{})
	input := Input{Prompt: shortPrompt, UserKey: 1 << 40}
	original.Observe(input, Observation{TokenCount: 5000, Finished: true})
	expected := original.Predict(input)
	if restarted.Predict(input) == expected {
		t.Fatal("expected an observation to change only its own predictor")
	}
	if err := restarted.UnmarshalBinary(saveState(t, original)); err != nil || restarted.Predict(input) != expected {
		t.Errorf("expected %v, actual %v with error %v", expected, restarted.Predict(input), err)
	}
}

func TestInvalidStateIsRefused(t *testing.T) {
	predictor := newTestPredictor(t, Options{})
	valid := saveState(t, predictor)
	flipByte := func(index int) []byte {
		data := slices.Clone(valid)
		data[index] ^= 0xff
		return data
	}
	predictor.Observe(Input{}, Observation{TokenCount: 5000})
	expected := predictor.Predict(Input{})
	for name, data := range map[string][]byte{
		"empty": nil, "model file": embeddedModelData, "truncated": valid[:len(valid)-1],
		"other version": flipByte(len(stateMagic)), "flipped byte": flipByte(len(valid) / 2), "wrong checksum": flipByte(len(valid) - 6),
	} {
		if err := predictor.UnmarshalBinary(data); err == nil || predictor.Predict(Input{}) != expected {
			t.Errorf("%s: expected an error and an unchanged predictor, actual error %v", name, err)
		}
	}
}

func TestStateOfAnotherModelIsRefused(t *testing.T) {
	model, err := newModel(&modelParameters{})
	if err != nil {
		t.Fatal(err)
	}
	err = newTestPredictor(t, Options{Model: model}).UnmarshalBinary(saveState(t, newTestPredictor(t, Options{})))
	if !errors.Is(err, ErrModelMismatch) {
		t.Errorf("expected %v, actual %v", ErrModelMismatch, err)
	}
}
