package catalogservice

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/controller"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config/settings"
	"lengthwise/internal/partition"
	"lengthwise/internal/request"
)

const (
	// callTimeout ends a call to a leader that has become silent.
	callTimeout = 2 * time.Second
	// changeTimeout outlasts such a call and the election that follows.
	changeTimeout = 6 * time.Second
	retryDelay    = 50 * time.Millisecond
)

// command is a call to the controller. Its JSON is part of the peer format.
type command struct {
	Outages      []controller.Outage      `json:"outages,omitempty"`
	Notices      []controller.Notice      `json:"notices,omitempty"`
	ReplyReports []controller.ReplyReport `json:"reply_reports,omitempty"`
	Change       *controller.ServerChange `json:"change,omitempty"`
	LayoutChange *partition.Change        `json:"layout_change,omitempty"`
	// Summaries accompanies LayoutChange.
	Summaries []*partition.Summary `json:"summaries,omitempty"`
}

// commandReply follows a command that was stored or refused.
type commandReply struct {
	// AppliedIndex is an index of Shard's log that includes the command's effect.
	AppliedIndex uint64 `json:"applied_index"`
	Refusal      string `json:"refusal,omitempty"`
	controller.ChangeResult
}

// refusalError is a refusal of the controller, which may run on another replica.
type refusalError string

func (refusal refusalError) Error() string { return string(refusal) }

func (refusalError) Unwrap() error { return settings.ErrInvalidChange }

// ChangeServers returns once GetCatalog has the change. A refusal wraps settings.ErrInvalidChange. After
// request.ErrUnavailable the change may or may not have been stored.
func (service *Service) ChangeServers(ctx context.Context, change controller.ServerChange) (controller.ChangeResult, error) {
	reply, err := service.repeatCommand(ctx, command{Change: &change})
	return reply.ChangeResult, err
}

func (service *Service) repeatCommand(ctx context.Context, call command) (commandReply, error) {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	for {
		reply, err := service.callController(ctx, call)
		if err == nil && reply.Refusal != "" {
			return reply, refusalError(reply.Refusal)
		}
		if err == nil {
			if err = service.options.Store.GetShards()[Shard].WaitUntilApplied(ctx, reply.AppliedIndex); err == nil {
				return reply, nil
			}
		}
		if !timing.Sleep(ctx, retryDelay) {
			service.options.Logger.Warn("no replica stored a change of the catalog", "error", err)
			return commandReply{}, request.ErrUnavailable
		}
		if call.Change != nil {
			call.Change.AllowsUnknownServers = true // The change may itself have deleted the entry.
		}
	}
}

func (service *Service) callController(ctx context.Context, call command) (reply commandReply, err error) {
	payload, err := json.Marshal(call)
	if err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	leader, _ := service.options.GetLeader(Shard)
	if payload, err = service.options.Transport.Call(ctx, leader, transport.KindCatalogCommand, payload); err != nil {
		return reply, err
	}
	err = json.Unmarshal(payload, &reply)
	return reply, err
}

func (service *Service) handleCommand(ctx context.Context, _ string, payload []byte) ([]byte, error) {
	var call command
	if err := json.Unmarshal(payload, &call); err != nil {
		return nil, fmt.Errorf("decode a command for the catalog: %w", err)
	}
	var reply commandReply
	if err := service.executeCommand(ctx, call, &reply.ChangeResult); errors.Is(err, settings.ErrInvalidChange) {
		reply.Refusal = err.Error()
	} else if err != nil {
		return nil, err
	}
	reply.AppliedIndex = service.options.Store.GetShards()[Shard].GetAppliedIndex()
	return json.Marshal(reply)
}

func (service *Service) executeCommand(ctx context.Context, call command, result *controller.ChangeResult) error {
	running := service.getController()
	switch {
	case running == nil:
		return controller.ErrStopped
	case len(call.ReplyReports) > 0:
		return running.ReportReplies(ctx, call.ReplyReports)
	case len(call.Notices) > 0:
		return running.ReportNotices(ctx, call.Notices)
	case len(call.Outages) > 0:
		return running.ReportOutages(ctx, call.Outages)
	}
	// A change without effect commits nothing, so a deposed leader could confirm it from an outdated catalog.
	err := service.options.ReadBarrier(ctx, Shard)
	switch leader, _ := service.options.GetLeader(Shard); {
	case err != nil:
	case leader != service.options.Transport.GetName():
		err = controller.ErrStopped
	case call.LayoutChange != nil:
		err = running.ChangeLayout(ctx, call.Summaries, *call.LayoutChange)
	case call.Change != nil:
		*result, err = running.ChangeServers(ctx, *call.Change)
	}
	return err
}

// getController returns nil unless this replica runs the controller.
func (service *Service) getController() *controller.Controller {
	if term := service.term.Load(); term != nil {
		return term.controller.Load()
	}
	return nil
}
