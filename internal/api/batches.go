package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"lengthwise/internal/batch"
	"lengthwise/internal/batch/batchservice"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// collection describes /v1/files or /v1/batches.
type collection struct {
	noun, idPrefix         string
	kinds                  []uint32
	defaultLimit, maxLimit int
}

var (
	files   = collection{"file", batch.FilePrefix, batchservice.FileKinds, 10_000, 10_000}
	batches = collection{"batch", batch.BatchPrefix, batchservice.BatchKinds, 20, 100}
)

func (call *call) getBatchClient() batchservice.Client {
	return batchservice.Client{Objects: call.server.options.Objects, Caller: call.observation.Caller}
}

func (items collection) newNotFoundError() *openai.Error {
	return newError(http.StatusNotFound, items.noun+"_not_found",
		"This caller has no %s with the given ID. It may have expired or been deleted.", items.noun)
}

// requireID passes the ID in the path to next.
func (items collection) requireID(next func(*call, request.ID) error) handler {
	return requireCaller(func(call *call) error {
		id, isValid := batch.ParseID(items.idPrefix, call.request.PathValue("id"))
		if !isValid {
			return items.newNotFoundError()
		}
		err := next(call, id)
		if errors.Is(err, batchservice.ErrNotFound) {
			return items.newNotFoundError()
		}
		return call.convertObjectError(err)
	})
}

// convertObjectError replaces the errors whose usual messages speak of requests.
func (call *call) convertObjectError(err error) error {
	switch {
	case errors.Is(err, request.ErrStorageFull):
		call.writer.Header().Set("X-Should-Retry", "false")
		return newError(http.StatusInsufficientStorage, "storage_full", "Nothing was stored, because %v. Delete some files.", err)
	case errors.Is(err, request.ErrUnavailable) && call.request.Context().Err() == nil:
		return newError(http.StatusServiceUnavailable, "unavailable",
			"No majority of replicas answered. Retry on any replica, with the same Idempotency-Key if the call had one.")
	case errors.Is(err, request.ErrLost), errors.Is(err, request.ErrResultLost):
		return newError(http.StatusGone, "result_lost", "No replica has an intact copy of the file or batch.")
	default:
		return err
	}
}

func (call *call) writeObject(object *request.Object, err error) error {
	if err != nil {
		return err
	}
	description, err := batch.Describe(object)
	if err != nil {
		return err
	}
	return call.writeValue(description)
}

func (items collection) getItem(call *call, id request.ID) error {
	return call.writeObject(call.getBatchClient().Get(call.request.Context(), id, items.kinds...))
}

// listItems answers with the newest objects first, unless the call asks for another order.
func (items collection) listItems(call *call) error {
	parameters := call.request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(parameters.Get("limit"), strconv.Itoa(items.defaultLimit)))
	if err != nil || limit < 1 || limit > items.maxLimit {
		return batch.NewValueError("limit", parameters.Get("limit"), fmt.Sprintf("1 to %d", items.maxLimit))
	}
	order := cmp.Or(parameters.Get("order"), "desc")
	if order != "asc" && order != "desc" {
		return batch.NewValueError("order", order, `"asc" or "desc"`)
	}
	query := &request.ObjectQuery{
		Caller: call.observation.Caller, Kinds: items.kinds, IsDescending: order == "desc", Limit: uint32(limit + 1),
	}
	if after := parameters.Get("after"); after != "" {
		id, isValid := batch.ParseID(items.idPrefix, after)
		if !isValid {
			return batch.NewValueError("after", after, "the ID of a "+items.noun)
		}
		query.AfterId = id[:]
	}
	page, err := call.server.options.Objects.QueryObjects(call.request.Context(), query)
	if err != nil {
		return call.convertObjectError(err)
	}
	description, err := batch.DescribePage(page.GetObjects(), limit)
	if err != nil {
		return err
	}
	return call.writeValue(description)
}

func createBatch(call *call) error {
	key, err := parseIdempotencyKey(call.request.Header)
	if err != nil {
		return err
	}
	defer call.releaseBody()
	body, err := call.readBody()
	if err != nil {
		return err
	}
	parameters, err := batch.ParseParameters(body, call.server.options.FileRetention)
	if err != nil {
		return err
	}
	created, err := call.getBatchClient().CreateBatch(call.request.Context(), parameters, key)
	if errors.Is(err, batchservice.ErrNotFound) {
		notFound := files.newNotFoundError()
		notFound.Param = "input_file_id"
		return notFound
	}
	return call.writeObject(created, call.convertObjectError(err))
}

func cancelBatch(call *call, id request.ID) error {
	return call.writeObject(call.getBatchClient().CancelBatch(call.request.Context(), id))
}
