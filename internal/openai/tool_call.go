package openai

import "github.com/tidwall/gjson"

// ToolCallIndexer numbers one choice's tool calls from 0, in order of appearance. Some
// servers give every call index 0, or none, so a new ID also starts a new call. Its zero value is ready for use.
type ToolCallIndexer struct {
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
	nesting      jsonNesting
}

// jsonNesting follows the brackets and strings of JSON text that arrives in fragments.
type jsonNesting struct {
	depth                 int
	isInString, isEscaped bool
}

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

// EndsInsideArguments reports whether the last call's arguments have an unclosed bracket. indexer may be nil.
func (indexer *ToolCallIndexer) EndsInsideArguments() bool {
	return indexer.HasCalls() && indexer.calls[len(indexer.calls)-1].nesting.depth > 0
}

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
		if isNew = !exists || indexer.calls[index].isFollowedBy(key.id, name); isNew {
			index, indexer.calls = len(indexer.calls), append(indexer.calls, toolCallIdentity{})
		}
	}
	call := &indexer.calls[index]
	if indexer.latest[key.serverIndex] = index; key.id != "" {
		call.id, indexer.indexesByKey[key] = key.id, index
	}
	call.name = MergeFunctionName(call.name, name)
	arguments := toolCall.Get("function.arguments").Str
	call.hasArguments = call.hasArguments || arguments != ""
	call.nesting.addFragment(arguments)
	return index, isNew
}

// isFollowedBy reports whether a chunk with an unknown or empty id starts another call.
func (call toolCallIdentity) isFollowedBy(id, name string) bool {
	if id != "" && call.id != "" {
		return true
	}
	return call.id == "" && call.hasArguments && name != "" && name != call.name
}

// MergeFunctionName adds a chunk's name: some engines repeat a function's name in every chunk, and others split it.
func MergeFunctionName(name, fragment string) string {
	if fragment == name {
		return name
	}
	return name + fragment
}
