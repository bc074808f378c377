package executor

import (
	"context"

	"lengthwise/internal/request"
)

// CommitCatalogChange returns once change has been applied here, with or without effect. It fails unless this replica
// leads shard in term, and forwards nothing, so a deposed leader cannot write.
func (service *Service) CommitCatalogChange(
	ctx context.Context, shard int, term uint64, change *request.CatalogChange,
) error {
	leader := service.leaders[shard].Load()
	if leader == nil || leader.term != term {
		return errLeadershipLost
	}
	record := &request.Record{Operation: &request.Record_CatalogChange{CatalogChange: change}}
	return leader.commit(ctx, record, service.name)
}
