package router

import (
	"testing"
	"time"

	"lengthwise/internal/request"
)

func TestClosedReaderIsReportedOnce(t *testing.T) {
	readers := readerSet{counts: map[request.ID]int{}}
	polled, streaming := request.NewID(1, time.Now()), request.NewID(2, time.Now())
	readers.adjustCount(streaming, 1)
	readers.adjustCount(polled, 1)
	readers.adjustCount(polled, -1)
	if reports := readers.collectReports(); len(reports) != 2 {
		t.Errorf("expected reports for shards 1 and 2, actual %v", reports)
	}
	if reports := readers.collectReports(); len(reports) != 1 || reports[2] == nil {
		t.Errorf("expected a report for shard 2 only, actual %v", reports)
	}
}
