package config

import (
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

func TestManualHasValidExampleAndEveryKey(t *testing.T) {
	manual, err := os.ReadFile("../../docs/configuration.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(manual), "```yaml")
	example, _, _ = strings.Cut(example, "```")
	parseValidText(t, example)
	for _, name := range listNestedKeys(reflect.TypeFor[Config]()) {
		if !regexp.MustCompile(`\b` + name + "(`|:|\\.[a-z])").Match(manual) {
			t.Errorf("expected docs/configuration.md to describe the key %q", name)
		}
	}
}

func listNestedKeys(valueType reflect.Type) []string {
	if valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	if valueType.Kind() != reflect.Struct {
		return nil
	}
	names := listFieldNames(valueType)
	for field := range valueType.Fields() {
		names = append(names, listNestedKeys(field.Type)...)
	}
	return names
}
