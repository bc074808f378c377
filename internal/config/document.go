package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxReportedErrors bounds the errors that one call reports.
const maxReportedErrors = 20

// Error is one problem in a configuration file.
type Error struct {
	File string
	Line int
	// Key is the path of the offending key, such as pools[0].slots. It is empty for a syntax error.
	Key     string
	Message string
}

func (e *Error) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Message)
	}
	return fmt.Sprintf("%s:%d: %s: %s", e.File, e.Line, e.Key, e.Message)
}

// document records the line of each key of a YAML file and collects errors about them.
type document struct {
	fileName  string
	lineByKey map[string]int
	errors    []*Error
}

func newDocument(fileName string) *document {
	return &document{fileName: fileName, lineByKey: map[string]int{"": 1}}
}

// reportError records an error at the line of key or, if key is absent, of its nearest ancestor.
func (d *document) reportError(key, format string, arguments ...any) {
	ancestor := key
	for !d.hasKey(ancestor) {
		ancestor = ancestor[:max(strings.LastIndexAny(ancestor, ".["), 0)]
	}
	d.errors = append(d.errors, &Error{d.fileName, d.lineByKey[ancestor], key, fmt.Sprintf(format, arguments...)})
}

func (d *document) hasKey(key string) bool {
	return d.lineByKey[key] != 0
}

// joinErrors returns the recorded errors in line order, or nil.
func (d *document) joinErrors() error {
	slices.SortStableFunc(d.errors, func(left, right *Error) int { return cmp.Compare(left.Line, right.Line) })
	var reported []error
	for _, err := range d.errors[:min(len(d.errors), maxReportedErrors)] {
		reported = append(reported, err)
	}
	if omittedCount := len(d.errors) - len(reported); omittedCount > 0 {
		reported = append(reported, fmt.Errorf("%s: %d more errors", d.fileName, omittedCount))
	}
	return errors.Join(reported...)
}

// checkUnique reports an error if keyByValue already has value, and otherwise adds it.
func (d *document) checkUnique(keyByValue map[string]string, key, value string) {
	if firstKey, found := keyByValue[value]; found {
		d.reportError(key, "%q duplicates %s on line %d", value, firstKey, d.lineByKey[firstKey])
		return
	}
	keyByValue[value] = key
}

// normalizeChoice lowercases value and reports an error unless it is one of choices.
func (d *document) normalizeChoice(key string, value *string, choices ...string) {
	*value = strings.ToLower(*value)
	if !slices.Contains(choices, *value) {
		d.reportError(key, "unknown value %q; %s", *value, suggestChoice(*value, choices))
	}
}

// suggestChoice names the choice that is closest to a misspelled name, or lists all if none is close.
func suggestChoice(name string, choices []string) string {
	name = strings.ToLower(name)
	closest := slices.MinFunc(choices, func(left, right string) int {
		return cmp.Compare(computeEditDistance(name, left), computeEditDistance(name, right))
	})
	if computeEditDistance(name, closest) <= max(2, len(closest)/3) {
		return fmt.Sprintf("did you mean %q?", closest)
	}
	return "expected one of " + strings.Join(choices, ", ")
}

// computeEditDistance returns the Levenshtein distance in bytes.
func computeEditDistance(left, right string) int {
	row := make([]int, len(right)+1)
	for column := range row {
		row[column] = column
	}
	for leftIndex := range len(left) {
		diagonal := row[0]
		row[0]++
		for rightIndex := range len(right) {
			if left[leftIndex] != right[rightIndex] {
				diagonal++
			}
			diagonal, row[rightIndex+1] = row[rightIndex+1], min(diagonal, row[rightIndex]+1, row[rightIndex+1]+1)
		}
	}
	return row[len(right)]
}
