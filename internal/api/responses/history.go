package responses

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// MaxReferenceCount bounds the distinct responses that one request refers to.
const MaxReferenceCount = 1024

// Reference names a stored response that a request needs.
type Reference struct {
	ID request.ID
	// NeedsBody is set for previous_response_id.
	NeedsBody bool
}

// History is what later requests use of a stored response. The zero value stands for a response that is not available.
type History struct {
	// ChatBody is the response's chat request, if the Reference needs it.
	ChatBody []byte
	// Ancestors lists the responses whose turns ChatBody includes.
	Ancestors []request.ID
	items     []gjson.Result
	// additionalTools is a JSON array, or empty.
	additionalTools string
	instructionSize int
	// obstacle completes the sentence "The response ...", if the response exists but cannot be used.
	obstacle string
	isUsable bool
}

// NewHistory returns the History of a view, without ChatBody.
func NewHistory(id request.ID, view request.View, presentation Presentation) History {
	switch {
	case gjson.GetBytes(presentation.Settings, "store").Type == gjson.False:
		return History{obstacle: "was created with store false"}
	case view.Result == nil:
		return History{obstacle: "has not ended yet"}
	case view.Result.Failure != nil:
		return History{obstacle: "failed or was cancelled"}
	}
	presentation.omitsLogprobs = true
	items := gjson.GetBytes(BuildResponse(id, view, presentation), "output").Array()
	history := History{items: items, instructionSize: presentation.InstructionSize, isUsable: true}
	history.Ancestors = presentation.Ancestors
	if count := int(presentation.AdditionalToolCount); count > 0 {
		tools := gjson.GetBytes(presentation.Settings, "tools").Array()
		var list []byte
		for _, tool := range tools[len(tools)-count:] {
			list = jsonwrite.AppendItem(list, tool.Raw)
		}
		history.additionalTools = "[" + string(list) + "]"
	}
	return history
}

// NewErasedHistory returns the History of a response whose prompt includes the turn of the deleted one.
func NewErasedHistory(deleted request.ID) History {
	return History{obstacle: fmt.Sprintf("continues the response %s, which was deleted", deleted)}
}

// GetSize returns the history's approximate size in bytes.
func (history History) GetSize() int {
	size := len(history.ChatBody) + len(history.additionalTools)
	for _, item := range history.items {
		size += len(item.Raw)
	}
	return size
}

func formatItemID(prefix string, id request.ID, index int) string {
	return fmt.Sprintf("%s_%x_%d", prefix, id[:], index)
}

// parseItemID returns the response that an output item belongs to, and the item's index in it.
func parseItemID(itemID string) (id request.ID, index int, isValid bool) {
	_, remainder, _ := strings.Cut(itemID, "_")
	digits, indexText, _ := strings.Cut(remainder, "_")
	id, isValid = request.ParseID("req_" + digits)
	index, err := strconv.Atoi(indexText)
	return id, index, isValid && err == nil && index >= 0
}

func (translator *translator) addPreviousResponse(value openai.Field) {
	translator.RequireRawString(value)
	id, isValid := request.ParseID(value.Str)
	history, isLoaded := translator.findHistory(value, Reference{ID: id, NeedsBody: true}, isValid)
	switch {
	case !isLoaded:
	case !history.isUsable || history.ChatBody == nil:
		translator.rejectReference(value, "previous_response_not_found", history)
	default:
		translator.AddHistory(history.ChatBody, history.instructionSize)
		translator.inheritedTools = history.additionalTools
		translator.ancestors[id] = struct{}{}
		for _, ancestor := range history.Ancestors {
			translator.ancestors[ancestor] = struct{}{}
		}
		for _, item := range history.items {
			translator.translateItem(openai.Field{Result: item, Name: value.Name})
		}
	}
}

func (translator *translator) addReferencedItem(value openai.Field) {
	translator.RequireRawString(value)
	id, index, isValid := parseItemID(value.Str)
	history, isLoaded := translator.findHistory(value, Reference{ID: id}, isValid)
	if !isLoaded {
		return
	}
	if !isValid || index >= len(history.items) || history.items[index].Get("id").Str != value.Str {
		translator.rejectReference(value, "item_not_found", history)
		return
	}
	translator.ancestors[id] = struct{}{}
	translator.referencedByteCount += len(history.items[index].Raw)
	translator.translateItem(openai.Field{Result: history.items[index], Name: value.Name})
	translator.checkExpandedSize(value)
}

// findHistory records a reference that is not loaded yet.
func (translator *translator) findHistory(value openai.Field, reference Reference, isValid bool) (history History, isLoaded bool) {
	if history, isLoaded = translator.options.Histories[reference]; isLoaded || !isValid {
		return history, true
	}
	if translator.missing == nil {
		translator.missing = map[Reference]struct{}{}
	}
	translator.missing[reference] = struct{}{}
	translator.Check(value, len(translator.missing) <= MaxReferenceCount,
		fmt.Sprintf("references to at most %d responses", MaxReferenceCount))
	return History{}, false
}

func (translator *translator) rejectReference(value openai.Field, code string, history History) {
	obstacle := history.obstacle
	if obstacle == "" {
		obstacle = "does not exist for this caller, has expired or was not stored"
	}
	translator.Reject(value, code, "Cannot use '%s' %.80q: the response %s. Send the conversation in 'input'.",
		value.BuildPath(), value.Str, obstacle)
}

func (translator *translator) checkExpandedSize(value openai.Field) {
	if max(translator.GetMessageSize(), translator.referencedByteCount) > translator.options.MaxBytes {
		translator.RecordError(NewHistorySizeError(value.BuildPath(), translator.options.MaxBytes))
	}
}

// NewHistorySizeError reports that the referenced responses make a request too large.
func NewHistorySizeError(param string, maxBytes int) *openai.Error {
	err := openai.NewInvalidRequestError(param, "request_too_large",
		"With the responses that it refers to, the request exceeds the limit of %d bytes.", maxBytes)
	err.Status = http.StatusRequestEntityTooLarge
	return err
}
