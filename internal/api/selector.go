package api

import (
	"context"

	"lengthwise/internal/batch/batchservice"
	"lengthwise/internal/request"
)

// Storage holds requests, files and batches.
type Storage interface {
	Operations
	batchservice.Objects
}

// Selector implements Storage with the one that it returns at each call, because a running cluster can gain partitions.
type Selector func() Storage

// Submit implements Storage.
func (selectStorage Selector) Submit(ctx context.Context, spec *request.Spec, key string) (request.ID, error) {
	return selectStorage().Submit(ctx, spec, key)
}

// Forward implements Storage.
func (selectStorage Selector) Forward(ctx context.Context, call *request.ForwardedCall) (*request.ForwardedResult, error) {
	return selectStorage().Forward(ctx, call)
}

// AttachRetry implements Storage.
func (selectStorage Selector) AttachRetry(ctx context.Context, spec *request.Spec) (request.ID, bool) {
	return selectStorage().AttachRetry(ctx, spec)
}

// EndDelivery implements Storage.
func (selectStorage Selector) EndDelivery(id request.ID, isDelivered bool) {
	selectStorage().EndDelivery(id, isDelivered)
}

// GetKeptBody implements Storage.
func (selectStorage Selector) GetKeptBody(ctx context.Context, caller string, id request.ID) ([]byte, error) {
	return selectStorage().GetKeptBody(ctx, caller, id)
}

// CheckStored implements Storage.
func (selectStorage Selector) CheckStored(ctx context.Context, caller string, id request.ID) error {
	return selectStorage().CheckStored(ctx, caller, id)
}

// Subscribe implements Storage.
func (selectStorage Selector) Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error) {
	return selectStorage().Subscribe(ctx, caller, id)
}

// Get implements Storage.
func (selectStorage Selector) Get(ctx context.Context, caller string, id request.ID) (request.View, error) {
	return selectStorage().Get(ctx, caller, id)
}

// RecordPoll implements Storage.
func (selectStorage Selector) RecordPoll(ctx context.Context, summary *request.Summary) {
	selectStorage().RecordPoll(ctx, summary)
}

// Cancel implements Storage.
func (selectStorage Selector) Cancel(ctx context.Context, caller string, id request.ID) error {
	return selectStorage().Cancel(ctx, caller, id)
}

// Release implements Storage.
func (selectStorage Selector) Release(ctx context.Context, caller string, id request.ID) error {
	return selectStorage().Release(ctx, caller, id)
}

// Delete implements Storage.
func (selectStorage Selector) Delete(ctx context.Context, caller string, id request.ID) error {
	return selectStorage().Delete(ctx, caller, id)
}

// IsKeyUnused implements Storage.
func (selectStorage Selector) IsKeyUnused(ctx context.Context, caller, key string) (bool, error) {
	return selectStorage().IsKeyUnused(ctx, caller, key)
}

// FindKey implements Storage.
func (selectStorage Selector) FindKey(ctx context.Context, caller, key string) (request.ID, bool, error) {
	return selectStorage().FindKey(ctx, caller, key)
}

// NewObjectID implements Storage.
func (selectStorage Selector) NewObjectID(ctx context.Context, caller string) (request.ID, error) {
	return selectStorage().NewObjectID(ctx, caller)
}

// WriteObjects implements Storage.
func (selectStorage Selector) WriteObjects(ctx context.Context, transaction *request.ObjectTransaction) error {
	return selectStorage().WriteObjects(ctx, transaction)
}

// QueryObjects implements Storage.
func (selectStorage Selector) QueryObjects(ctx context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	return selectStorage().QueryObjects(ctx, query)
}
