package openai

import (
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonindex"
)

// Field is a JSON value in the client's request. A null value counts as absent. A Field that was built from only a
// Result and a Name is the root of a document with that name.
type Field struct {
	gjson.Result
	// Name is the member's name, or empty for an array element or the root.
	Name string
	// position is the value in its document, or the deepest existing ancestor of a missing member.
	position jsonindex.Value
	// rootName starts the path, and missingPath is its part between position and a missing member's Name.
	rootName, missingPath string
	isMissing             bool
}

func newField(value jsonindex.Value, name, rootName string) Field {
	return Field{Result: value.BuildResult(), Name: name, position: value, rootName: rootName}
}

// locate sets the position of a Field that was built from a Result.
func (value *Field) locate() {
	if value.position.Raw == "" && !value.isMissing {
		value.position, value.rootName = jsonindex.View(value.Raw), value.Name
	}
}

// IsSet reports whether the value is present and not null.
func (value Field) IsSet() bool { return value.Type != gjson.Null }

// BuildPath returns a path such as "messages[0].content". It searches the document, so it is meant for errors.
func (value Field) BuildPath() string {
	value.locate()
	path := truncateText(value.rootName, maxQuotedBytes)
	if value.position.Raw != "" {
		path = extendPath(path, value.position.GetRoot(), value.position)
	}
	if !value.isMissing {
		return path
	}
	if value.missingPath != "" {
		path = joinPath(path, value.missingPath)
	}
	return joinPath(path, truncateText(value.Name, maxQuotedBytes))
}

func joinPath(path, name string) string {
	if path == "" || name == "" {
		return path + name
	}
	return path + "." + name
}

// extendPath appends the steps from ancestor to target.
func extendPath(path string, ancestor, target jsonindex.Value) string {
	index := 0
	for key, child := range ancestor.VisitChildren {
		switch {
		case !child.Contains(target):
			index++
		case key.Raw == "":
			return extendPath(path+"["+strconv.Itoa(index)+"]", child, target)
		default:
			return extendPath(joinPath(path, truncateText(key.GetText(), maxQuotedBytes)), child, target)
		}
	}
	return path
}

// GetMember returns a member of an object.
func (value Field) GetMember(name string) Field {
	if value.locate(); !value.isMissing {
		if member := value.position.GetMember(name); member.Raw != "" {
			return newField(member, name, value.rootName)
		}
	}
	return value.buildMissingMember(name)
}

func (value *Field) buildMissingMember(name string) Field {
	missing := Field{Name: name, position: value.position, rootName: value.rootName, isMissing: true}
	if value.isMissing {
		missing.missingPath = joinPath(value.missingPath, value.Name)
	}
	return missing
}

// Get is gjson.Result.Get. It uses the document's index if path is a member's name.
func (value Field) Get(path string) gjson.Result {
	isSyntax := func(character rune) bool { return character != '_' && (character < 'a' || character > 'z') }
	if value.Type != gjson.JSON || value.Raw[0] != '{' || strings.ContainsFunc(path, isSyntax) {
		return value.Result.Get(path)
	}
	value.locate()
	return value.position.GetMember(path).BuildResult()
}

// ForEach is gjson.Result.ForEach on the document's index.
func (value Field) ForEach(yield func(key, child gjson.Result) bool) {
	if value.Type != gjson.JSON {
		value.Result.ForEach(yield)
		return
	}
	value.locate()
	index := 0
	for key, child := range value.position.VisitChildren {
		keyResult := key.BuildResult()
		if key.Raw == "" {
			keyResult.Type, keyResult.Num = gjson.Number, float64(index)
		}
		if index++; !yield(keyResult, child.BuildResult()) {
			return
		}
	}
}

// Object holds the members of one JSON object, for repeated lookups.
type Object struct {
	Members []Field
	field   Field
}

// GetMember returns the member with the given name, which may be absent.
func (object *Object) GetMember(name string) Field {
	if member := object.findMember(name); member != nil {
		return *member
	}
	return object.field.buildMissingMember(name)
}

// findMember returns nil for an absent member.
func (object *Object) findMember(name string) *Field {
	for index := range object.Members {
		if member := &object.Members[index]; member.Name == name && member.Type != gjson.Null {
			return member
		}
	}
	return nil
}

func (object *Object) getValue(name string) gjson.Result {
	if member := object.findMember(name); member != nil {
		return member.Result
	}
	return gjson.Result{}
}

func (object *Object) hasField(name string) bool { return object.findMember(name) != nil }
