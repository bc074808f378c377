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
	call.hasArguments = call.hasArguments || toolCall.Get("function.arguments").Str != ""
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
