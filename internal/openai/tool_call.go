package openai

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"
)

// ToolCallIndexer numbers one choice's tool calls from 0, in order of appearance. Some
// servers give every call index 0, or none, so a new ID also starts a new call. Its zero value is ready for use.
type ToolCallIndexer struct {
	// UsesArguments also finds the boundaries of calls from their arguments, because a server may change or omit IDs.
	// It is off for stored output, whose replay must not change.
	UsesArguments bool
	// RequiresArguments must be set with UsesArguments. It reports whether a function has required parameters.
	RequiresArguments func(name string) bool

	calls []toolCallIdentity
	// latest maps each of the server's indexes to the call that last used it.
	latest          map[int64]int
	indexesByKey    map[toolCallKey]int
	lastServerIndex int64
}

type toolCallKey struct {
	serverIndex int64
	id          string
}

type toolCallIdentity struct {
	id, name     string
	hasArguments bool
	// repeatsName is set once a second fragment has had the whole name.
	repeatsName bool
	nesting     jsonNesting
}

// jsonNesting follows the brackets and strings of JSON text that arrives in fragments.
type jsonNesting struct {
	depth                 int
	isInString, isEscaped bool
}

func (nesting *jsonNesting) isOpen() bool { return nesting.depth > 0 || nesting.isInString }

func (nesting *jsonNesting) addFragment(fragment string) {
	for _, character := range []byte(fragment) {
		switch {
		case nesting.isEscaped:
			nesting.isEscaped = false
		case character == '"':
			nesting.isInString = !nesting.isInString
		case nesting.isInString:
			nesting.isEscaped = character == '\\'
		case character == '{' || character == '[':
			nesting.depth++
		case character == '}' || character == ']':
			nesting.depth--
		}
	}
}

// HasCalls reports whether any call has begun. indexer may be nil.
func (indexer *ToolCallIndexer) HasCalls() bool { return indexer != nil && len(indexer.calls) > 0 }

// CountCalls returns the number of calls that have begun. indexer may be nil.
func (indexer *ToolCallIndexer) CountCalls() int {
	if indexer == nil {
		return 0
	}
	return len(indexer.calls)
}

// EndsInsideArguments reports whether a call's arguments have an unclosed bracket or string. indexer may be nil.
func (indexer *ToolCallIndexer) EndsInsideArguments() bool {
	isUnclosed := func(call toolCallIdentity) bool { return call.nesting.isOpen() }
	return indexer.HasCalls() && slices.ContainsFunc(indexer.calls, isUnclosed)
}

// EndsBeforeArguments reports whether the last call has no arguments, and returns its name. HasCalls must be true.
func (indexer *ToolCallIndexer) EndsBeforeArguments() (name string, lacksArguments bool) {
	call := &indexer.calls[len(indexer.calls)-1]
	return call.name, !call.hasArguments
}

// GetID returns the first ID that the call with the given index has had, or "".
func (indexer *ToolCallIndexer) GetID(index int) string { return indexer.calls[index].id }

// GetIndex returns the call that an element of delta.tool_calls belongs to.
func (indexer *ToolCallIndexer) GetIndex(toolCall gjson.Result) (index int, isNew bool) {
	if indexer.latest == nil {
		indexer.latest, indexer.indexesByKey = map[int64]int{}, map[toolCallKey]int{}
	}
	if serverIndex := toolCall.Get("index"); serverIndex.Type == gjson.Number {
		indexer.lastServerIndex = serverIndex.Int()
	}
	key, name := toolCallKey{indexer.lastServerIndex, toolCall.Get("id").Str}, toolCall.Get("function.name").Str
	index, exists := indexer.indexesByKey[key]
	if !exists {
		index, exists = indexer.latest[key.serverIndex]
		if isNew = !exists || indexer.startsCall(&indexer.calls[index], toolCall); isNew {
			index, indexer.calls = len(indexer.calls), append(indexer.calls, toolCallIdentity{})
		}
	}
	call := &indexer.calls[index]
	if indexer.latest[key.serverIndex] = index; key.id != "" && call.id == "" {
		call.id, indexer.indexesByKey[key] = key.id, index
	}
	call.repeatsName = call.repeatsName || name != "" && name == call.name
	call.name = MergeFunctionName(call.name, name)
	arguments := toolCall.Get("function.arguments").Str
	call.hasArguments = call.hasArguments || arguments != ""
	call.nesting.addFragment(arguments)
	return index, isNew
}

// startsCall reports whether a fragment with an unknown or empty ID starts another call after previous.
func (indexer *ToolCallIndexer) startsCall(previous *toolCallIdentity, fragment gjson.Result) bool {
	name, arguments := fragment.Get("function.name").Str, fragment.Get("function.arguments")
	hasNewID, hasNewName := fragment.Get("id").Str != "" && previous.id != "", name != "" && name != previous.name
	opensObject := strings.HasPrefix(strings.TrimSpace(arguments.Str), "{")
	switch {
	case !indexer.UsesArguments:
		return hasNewID || previous.id == "" && previous.hasArguments && hasNewName
	case !previous.hasArguments:
		isWholeCall := arguments.Str == "" || gjson.Valid(arguments.Str) && hasNewID && !indexer.RequiresArguments(name)
		return hasNewID && (hasNewName || !arguments.Exists() || name != "" && isWholeCall)
	case previous.nesting.isOpen():
		return hasNewName && (hasNewID || previous.id == "")
	case name == "":
		return hasNewID && !arguments.Exists()
	case previous.name == "":
		return hasNewID
	default:
		return hasNewName || opensObject || !previous.repeatsName && (hasNewID || previous.id == "" && arguments.Str == "")
	}
}

// MergeFunctionName adds a chunk's name: some engines repeat a function's name in every chunk, and others split it.
func MergeFunctionName(name, fragment string) string {
	if fragment == name {
		return name
	}
	return name + fragment
}
