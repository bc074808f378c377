package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxNodeVisits bounds the expansion of YAML aliases, and maxMergeDepth the nesting of merge keys.
const (
	maxNodeVisits = 1 << 20
	maxMergeDepth = 16
)

var syntaxErrorPattern = regexp.MustCompile(`^yaml: line (\d+): (.*)`)

// unicodeSpacePattern matches a space that YAML takes for text, in an indentation or after an unquoted key or a dash.
var unicodeSpacePattern = regexp.MustCompile(`(?m)^(?:[ -]*|[^#"'\n]*:)([\x{a0}\x{2000}-\x{200b}\x{202f}\x{3000}])`)

// zeroFractionPattern matches the end of an integer that a program wrote as a floating-point number.
// Three zeros are excluded, because 8.000 is 8,000 in many countries.
var zeroFractionPattern = regexp.MustCompile(`\.(0{1,2}|0{4,})$`)

// decoder copies YAML nodes into structs. Unlike the YAML library's decoder, it tracks each key's
// path and line. Numbers must be positive, because zero selects a default in the consuming
// packages; a field that accepts zero has the tag `minimum:"0"`.
type decoder struct {
	*document
	visitCount int
}

// decodeDocument decodes data over the values that target already has.
func decodeDocument[T any](document *document, data []byte, target *T) error {
	var root, second yaml.Node
	parser := yaml.NewDecoder(bytes.NewReader(data))
	for _, node := range []*yaml.Node{&root, &second} {
		if err := parser.Decode(node); err != nil && !errors.Is(err, io.EOF) {
			return convertSyntaxError(document.fileName, data, err)
		}
	}
	if len(second.Content) > 0 && !isNull(second.Content[0]) {
		return &Error{File: document.fileName, Line: second.Line, Message: "expected one YAML document, found a second"}
	}
	if len(root.Content) > 0 {
		(&decoder{document: document}).decodeValue(root.Content[0], reflect.ValueOf(target).Elem(), "", "")
	}
	return document.joinErrors()
}

// convertSyntaxError quotes the line with escapes, which exposes tabs and non-breaking spaces.
func convertSyntaxError(fileName string, data []byte, err error) error {
	line, message := 1, strings.TrimPrefix(err.Error(), "yaml: ")
	if match := syntaxErrorPattern.FindStringSubmatch(err.Error()); match != nil {
		line, _ = strconv.Atoi(match[1])
		message = match[2]
	}
	// The parser fails only in a later line.
	if match := unicodeSpacePattern.FindSubmatchIndex(data); match != nil {
		line = 1 + bytes.Count(data[:match[2]], []byte("\n"))
		message = fmt.Sprintf("expected an ordinary space, found the Unicode space %+q", data[match[2]:match[3]])
	}
	if lines := bytes.SplitN(data, []byte("\n"), line+1); line <= len(lines) {
		message += fmt.Sprintf(", near %+.40q", lines[line-1])
		if bytes.HasPrefix(bytes.TrimLeft(lines[line-1], " "), []byte("\t")) {
			message += "; indent with spaces, not tabs"
		}
	}
	return &Error{File: fileName, Line: line, Message: "invalid YAML: " + message}
}

func isNull(node *yaml.Node) bool {
	return node.ShortTag() == "!!null"
}

// visitNode resolves an alias. It returns nil once the document has exceeded maxNodeVisits.
func (d *decoder) visitNode(node *yaml.Node, key string) *yaml.Node {
	d.visitCount++
	if d.visitCount == maxNodeVisits {
		d.reportError(key, "the file expands to more than %d values", maxNodeVisits)
	}
	switch {
	case d.visitCount >= maxNodeVisits:
		return nil
	case node.Kind == yaml.AliasNode:
		return node.Alias
	}
	return node
}

func (d *decoder) decodeValue(node *yaml.Node, target reflect.Value, key string, tag reflect.StructTag) {
	node = d.visitNode(node, key)
	switch {
	case node == nil:
	case isNull(node):
		if target.Kind() != reflect.Struct && key != "" {
			delete(d.lineByKey, key) // A key without a value counts as absent.
		}
	case target.Type() == reflect.TypeFor[Server]() && node.Kind == yaml.ScalarNode:
		target.Set(reflect.ValueOf(Server{URL: node.Value}))
	case target.Kind() == reflect.Pointer:
		target.Set(reflect.New(target.Type().Elem()))
		d.decodeValue(node, target.Elem(), key, tag)
	case target.Kind() == reflect.Struct:
		d.decodeMapping(node, target, key, mergeState{setNames: map[string]bool{}})
	case target.Kind() == reflect.Slice && node.Kind == yaml.SequenceNode:
		target.Set(reflect.MakeSlice(target.Type(), len(node.Content), len(node.Content)))
		for index, element := range node.Content {
			elementKey := formatElementKey(key, index)
			d.lineByKey[elementKey] = element.Line
			d.decodeValue(element, target.Index(index), elementKey, tag)
		}
	case node.Kind != yaml.ScalarNode || !decodeScalar(node, target, tag.Get("minimum") == "0"):
		d.reportError(key, "expected %s, found %s", describeType(target.Type()), describeNode(node))
	}
}

// mergeState is shared by a mapping and the mappings that it merges.
type mergeState struct {
	depth int
	// setNames holds the keys of the mappings that take precedence. Each replaces a merged value as a whole.
	setNames map[string]bool
}

func (d *decoder) decodeMapping(node *yaml.Node, target reflect.Value, key string, merge mergeState) {
	names := listFieldNames(target.Type())
	if node.Kind != yaml.MappingNode {
		d.reportError(key, "expected a mapping with keys %s; found %s", strings.Join(names, ", "), describeNode(node))
		return
	}
	lineByName := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		name := pair[0].Value
		if merge.setNames[name] && lineByName[name] == 0 {
			continue
		}
		fieldKey := strings.TrimPrefix(key+"."+name, ".")
		d.lineByKey[fieldKey] = pair[0].Line
		switch fieldIndex := slices.Index(names, name); {
		case name == "<<":
		case fieldIndex < 0:
			d.reportError(fieldKey, "unknown key %+q; %s", name, suggestChoice(name, names))
		case lineByName[name] != 0:
			d.reportError(fieldKey, "key is already set on line %d", lineByName[name])
		default:
			lineByName[name], merge.setNames[name] = pair[0].Line, true
			d.decodeValue(pair[1], target.Field(fieldIndex), fieldKey, target.Type().Field(fieldIndex).Tag)
		}
	}
	for pair := range slices.Chunk(node.Content, 2) {
		if pair[0].Value == "<<" {
			d.decodeMerge(pair[1], target, key, merge)
		}
	}
}

// decodeMerge applies the value of a merge key: a mapping, or a list in which earlier mappings win.
func (d *decoder) decodeMerge(node *yaml.Node, target reflect.Value, key string, merge mergeState) {
	node = d.visitNode(node, key)
	merge.depth++
	switch {
	case node == nil:
	case merge.depth > maxMergeDepth:
		d.reportError(key, "merge keys are nested more than %d deep", maxMergeDepth)
	case node.Kind == yaml.SequenceNode:
		for _, element := range node.Content {
			d.decodeMerge(element, target, key, merge)
		}
	default:
		d.decodeMapping(node, target, key, merge)
	}
}

// decodeScalar reports whether node holds a valid value for target.
func decodeScalar(node *yaml.Node, target reflect.Value, allowZero bool) bool {
	text := strings.TrimSpace(node.Value)
	var err error
	switch pointer := target.Addr().Interface().(type) {
	case *string:
		*pointer = text
	case *int:
		*pointer, err = strconv.Atoi(strings.ReplaceAll(zeroFractionPattern.ReplaceAllString(text, ""), "_", ""))
	case *float64:
		*pointer, err = strconv.ParseFloat(text, 64)
	case *time.Duration:
		*pointer, err = time.ParseDuration(strings.ToLower(strings.ReplaceAll(text, " ", "")))
	default:
		err = node.Decode(pointer)
	}
	switch {
	case err != nil:
		return false
	case allowZero && target.IsZero():
		return true
	case target.CanInt():
		return target.Int() > 0
	case target.CanFloat():
		return target.Float() > 0 && !math.IsInf(target.Float(), 1)
	}
	return true
}

func formatElementKey(key string, index int) string {
	return fmt.Sprintf("%s[%d]", key, index)
}

func listFieldNames(structType reflect.Type) []string {
	names := make([]string, structType.NumField())
	for index := range names {
		names[index], _, _ = strings.Cut(structType.Field(index).Tag.Get("yaml"), ",")
	}
	return names
}

func describeType(valueType reflect.Type) string {
	switch valueType {
	case reflect.TypeFor[time.Duration]():
		return "a positive duration with a unit, such as 500ms, 10s or 24h"
	case reflect.TypeFor[ByteSize]():
		return "a positive size, such as 8MiB, 1GB or 65536"
	case reflect.TypeFor[int]():
		return "a positive integer"
	case reflect.TypeFor[float64]():
		return "a positive number"
	case reflect.TypeFor[bool]():
		return "true or false"
	}
	if valueType.Kind() == reflect.Slice {
		return "a list"
	}
	return "a " + valueType.Kind().String()
}

func describeNode(node *yaml.Node) string {
	switch node.Kind {
	case yaml.MappingNode:
		return "a mapping"
	case yaml.SequenceNode:
		return "a list"
	}
	return fmt.Sprintf("%.60q", node.Value)
}
