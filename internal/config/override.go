package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// restartSchedulerKeys are read only when a replica starts.
var restartSchedulerKeys = []string{"predictor", "predictor_model", "load_view_delay"}

// ListLiveSchedulerKeys returns the keys of the scheduler section that can change while the cluster runs.
func ListLiveSchedulerKeys() []string {
	return slices.DeleteFunc(listFieldNames(reflect.TypeFor[Scheduler]()), func(key string) bool {
		return slices.Contains(restartSchedulerKeys, key)
	})
}

// CheckLiveSchedulerKey returns an error unless key is one of ListLiveSchedulerKeys.
func CheckLiveSchedulerKey(key string) error {
	switch liveKeys := ListLiveSchedulerKeys(); {
	case slices.Contains(restartSchedulerKeys, key):
		return fmt.Errorf("%s cannot change while running; edit the configuration file and restart", key)
	case !slices.Contains(liveKeys, key):
		return fmt.Errorf("unknown key %.80q; %s", key, suggestChoice(key[:min(len(key), 80)], liveKeys))
	}
	return nil
}

// WithValue returns the settings with one live key replaced. It applies the rules of the configuration file to value.
func (s Scheduler) WithValue(key, value string) (Scheduler, error) {
	if err := CheckLiveSchedulerKey(key); err != nil {
		return Scheduler{}, err
	}
	valueNode := &yaml.Node{Kind: yaml.ScalarNode, Value: value}
	if isNull(valueNode) {
		return Scheduler{}, fmt.Errorf("%s: expected a value, found %q", key, value)
	}
	mapping := &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: key}, valueNode}}
	document := newDocument("")
	(&decoder{document: document}).decodeValue(mapping, reflect.ValueOf(&s).Elem(), "", "")
	document.validateScheduler("", &s)
	if len(document.errors) > 0 {
		return Scheduler{}, fmt.Errorf("%s: %s", key, document.errors[0].Message)
	}
	return s, nil
}

// FormatValue returns the value of a key as the configuration file has it, or "default" if it is unset.
func (s Scheduler) FormatValue(key string) string {
	field := reflect.ValueOf(s).Field(slices.Index(listFieldNames(reflect.TypeOf(s)), key))
	if field.IsZero() {
		return "default"
	}
	return fmt.Sprint(reflect.Indirect(field))
}

// CheckSlotCount returns an error unless slots is a valid slot count of a server.
func CheckSlotCount(slots int) error {
	if slots < 1 || slots > maxSlotCount {
		return fmt.Errorf("expected 1 to %d slots, found %d", maxSlotCount, slots)
	}
	return nil
}

// NormalizeReplica applies the rules of the configuration file to a replica that joins a running cluster.
func NormalizeReplica(replica Replica) (Replica, error) {
	document, replicas := newDocument(""), []Replica{replica}
	document.validateReplicas(replicas)
	if len(document.errors) > 0 {
		_, key, _ := strings.Cut(document.errors[0].Key, ".")
		return Replica{}, fmt.Errorf("%s: %s", key, document.errors[0].Message)
	}
	return replicas[0], nil
}
