package config

import (
	"reflect"
	"strings"
	"time"
)

// Scheduler selects a pool's scheduling policy, length predictor and bounds.
type Scheduler struct {
	Policy string `yaml:"policy,omitempty"`
	// Predictor is learned, constant or inverted.
	Predictor string `yaml:"predictor,omitempty"`
	// PredictorModel names a file written by `lengthwise train`, which replaces the embedded model.
	PredictorModel string        `yaml:"predictor_model,omitempty"`
	MaxWait        time.Duration `yaml:"max_wait,omitempty"`
	MaxPause       time.Duration `yaml:"max_pause,omitempty"`
	MaxSlowdown    float64       `yaml:"max_slowdown,omitempty"`
	LoadViewDelay  time.Duration `yaml:"load_view_delay,omitempty" minimum:"0"`
}

func newDefaultScheduler() Scheduler {
	return Scheduler{Predictor: "learned", MaxWait: 10 * time.Second, MaxPause: time.Minute, MaxSlowdown: 3}
}

func (d *document) validateScheduler(key string, settings *Scheduler) {
	settings.Policy = strings.ToLower(settings.Policy)
	if settings.Predictor != "" {
		d.normalizeChoice(key+".predictor", &settings.Predictor, "learned", "constant", "inverted")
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
}
