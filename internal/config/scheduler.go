package config

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"time"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
)

// Scheduler selects a pool's scheduling policy, length predictor and bounds.
// scheduler.Options documents the fields that it shares.
type Scheduler struct {
	Policy string `yaml:"policy,omitempty"`
	// Predictor is one of predictor.ListVariants.
	Predictor string `yaml:"predictor,omitempty"`
	// PredictorModel names a file written by `lengthwise train`, which replaces the embedded model.
	PredictorModel    string        `yaml:"predictor_model,omitempty"`
	MaxWait           time.Duration `yaml:"max_wait,omitempty"`
	MaxPause          time.Duration `yaml:"max_pause,omitempty"`
	MaxSlowdown       float64       `yaml:"max_slowdown,omitempty"`
	QuantumTokenCount int           `yaml:"quantum_tokens,omitempty"`
	// HeadroomFraction is nil for the default. Zero keeps no slot free.
	HeadroomFraction   *float64      `yaml:"headroom_fraction,omitempty" minimum:"0"`
	ReleaseDelay       time.Duration `yaml:"release_delay,omitempty" minimum:"0"`
	DisableAffinity    bool          `yaml:"disable_affinity,omitempty"`
	DisableCalibration bool          `yaml:"disable_calibration,omitempty"`
	// LoadViewDelay makes the load figures that select a cell stale, to test for herding. See cell.Options.
	LoadViewDelay time.Duration `yaml:"load_view_delay,omitempty" minimum:"0"`
}

func newDefaultScheduler() Scheduler {
	return Scheduler{
		Predictor:   predictor.VariantLearned,
		MaxWait:     scheduler.DefaultMaxWait,
		MaxPause:    scheduler.DefaultMaxPause,
		MaxSlowdown: scheduler.DefaultMaxSlowdown,
	}
}

// BuildOptions converts validated settings to the scheduler's options.
func (s Scheduler) BuildOptions() scheduler.Options {
	return scheduler.Options{
		Policy:             scheduler.Policy(s.Policy),
		MaxWait:            s.MaxWait,
		MaxPause:           s.MaxPause,
		MaxSlowdown:        s.MaxSlowdown,
		QuantumTokenCount:  min(s.QuantumTokenCount, math.MaxInt32), // The scheduler adds token counts to it.
		HeadroomFraction:   convertOptionalRate(s.HeadroomFraction),
		ReleaseDelay:       s.ReleaseDelay,
		DisableAffinity:    s.DisableAffinity,
		DisableCalibration: s.DisableCalibration,
	}
}

// convertOptionalRate converts to the scheduler's convention: zero for the default, negative for off.
func convertOptionalRate(rate *float64) float64 {
	switch {
	case rate == nil:
		return 0
	case *rate == 0:
		return -1
	}
	return *rate
}

// LoadPredictor reads predictor_model, if it is set, and returns a new predictor.
func (s Scheduler) LoadPredictor() (*predictor.Predictor, error) {
	options := predictor.Options{Variant: s.Predictor}
	if s.PredictorModel != "" {
		var err error
		if options.Model, err = LoadPredictorModel(s.PredictorModel); err != nil {
			return nil, fmt.Errorf("scheduler.predictor_model: %w", err)
		}
	}
	return predictor.New(options)
}

// LoadPredictorModel reads a file written by `lengthwise train`.
func LoadPredictorModel(path string) (*predictor.Model, error) {
	data, err := readBoundedFile(path)
	if err != nil {
		return nil, err
	}
	model, err := predictor.ParseModel(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return model, nil
}

func (d *document) validateScheduler(key string, settings *Scheduler) {
	settings.Policy = strings.ToLower(settings.Policy)
	if _, err := scheduler.ParsePolicy(settings.Policy); err != nil {
		d.reportError(key+".policy", "%v", err)
	}
	if fraction := convertOptionalRate(settings.HeadroomFraction); fraction >= 1 {
		d.reportError(key+".headroom_fraction", "expected a number less than 1, found %g", fraction)
	}
	if settings.Predictor != "" {
		d.normalizeChoice(key+".predictor", &settings.Predictor, predictor.ListVariants()...)
	}
	if settings.MaxSlowdown != 0 && settings.MaxSlowdown <= 1 {
		d.reportError(key+".max_slowdown", "expected a number greater than 1, found %g", settings.MaxSlowdown)
	}
}

// inheritScheduler copies into the section at key every setting that the section does not have.
func (d *document) inheritScheduler(key string, settings *Scheduler, inherited Scheduler) {
	target, source := reflect.ValueOf(settings).Elem(), reflect.ValueOf(inherited)
	for index, name := range listFieldNames(target.Type()) {
		if !d.hasKey(key + "." + name) {
			target.Field(index).Set(source.Field(index))
		}
	}
	if settings.LoadViewDelay != inherited.LoadViewDelay {
		d.reportError(key+".load_view_delay", "applies to all pools; set it in the top-level scheduler section")
	}
}
