package asynclog

import (
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
)

func TestBlockedOutputDropsAndCountsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		logger, stop := Start(slog.New(slog.NewTextHandler(writer, nil)))
		logger = logger.With("shard", 3)
		logger.Info("blocks the output")
		synctest.Wait()
		for range maxQueuedRecords + 5 {
			logger.Info("queued")
		}
		go func() {
			stop()
			writer.Close()
		}()
		output, _ := io.ReadAll(reader)
		count := strings.Count(string(output), "msg=queued shard=3")
		if count != maxQueuedRecords || !strings.Contains(string(output), "dropped_record_count=5") {
			t.Errorf("expected %d records and 5 dropped ones, actual %d in %.300q", maxQueuedRecords, count, output)
		}
	})
}
