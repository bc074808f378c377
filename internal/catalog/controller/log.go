package controller

import (
	"log/slog"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/partition"
)

// logChanges logs a committed change of the pool previous, which is nil for a new one.
func logChanges(logger *slog.Logger, model string, previous *catalog.Pool, change *catalog.PoolDelta) {
	logger = logger.With("model", model)
	if change.Header != nil {
		logHeader(logger, previous, *change.Header)
	}
	for _, added := range change.Profiles {
		if added != nil {
			logProfile(logger, added)
		}
	}
	addedCount, deletedCount := 0, 0
	for url, entry := range change.Servers {
		switch earlier := previous.FindServer(url); {
		case !entry.HasCell() && earlier != nil:
			deletedCount++
		case !entry.HasCell():
		case earlier == nil:
			addedCount++
		case entry.State == catalog.InService && earlier.State != catalog.InService:
			logger.Info("server entered service", "server", url, "profile", entry.Profile.String())
		case entry.Reason != "" && (entry.State != earlier.State || earlier.Reason == ""):
			logger.Warn("server is out of service", "server", url, "state", entry.State, "reason", entry.Reason)
		}
	}
	if addedCount+deletedCount > 0 {
		logger.Info("listed servers changed", "added_count", addedCount, "deleted_count", deletedCount)
	}
}

// logMembers logs a committed change of the partitions. next is nil if the layout is unchanged.
func logMembers(logger *slog.Logger, previous, next *partition.Layout) {
	for _, member := range next.ListMembers() {
		if earlier, _ := previous.FindMember(member.ClusterID); earlier != member {
			logger.Info("partition changed", "partition", member.Name, "number", member.Number, "state", member.State.String())
		}
	}
}

func logHeader(logger *slog.Logger, previous *catalog.Pool, header catalog.PoolHeader) {
	var earlier catalog.PoolHeader
	if previous != nil {
		earlier = previous.PoolHeader
	}
	if header.ServedModel != earlier.ServedModel {
		logger.Info("pool took a model name", "served_model", header.ServedModel)
	}
	if header.SourceError != earlier.SourceError && header.SourceError != "" {
		logger.Warn("server discovery failed; keeping the previous servers", "error", header.SourceError)
	}
}

func logProfile(logger *slog.Logger, added *catalog.Profile) {
	logger = logger.With("profile", added.ID.String(), "engine", added.Engine, "served_model", added.Model,
		"revision", added.Revision, "context_length", added.ContextLength)
	switch {
	case added.TextObstacle == profile.ObstacleNoGeneration:
		logger.Info("new profile generates no text")
	case !added.ContinuesText:
		logger.Warn("new profile cannot continue replies", "reason", added.TextObstacle.Explain(),
			"effect", profile.CostWithoutCuts)
	case !added.ContinuesReasoning():
		logger.Info("new profile continues text, but no reasoning", "reason", added.ReasoningObstacle.Explain())
	default:
		logger.Info("new profile continues text and reasoning", "reasoning_continuation", added.ReasoningEncoding)
	}
}
