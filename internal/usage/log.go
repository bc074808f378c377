package usage

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// queueLength bounds the memory of unwritten lines to about 30 MiB.
	queueLength = 1 << 16
	// writeInterval is the time between two syncs, and between two attempts at a failed write.
	writeInterval = 200 * time.Millisecond
	// closeTimeout keeps a stalled disk from delaying the replica's exit.
	closeTimeout    = 5 * time.Second
	defaultMaxBytes = 4 << 30
)

// LogOptions configures a Log. Only MaxBytes is optional.
type LogOptions struct {
	Directory string
	// ReplicaName begins the name of each file, so that replicas can share Directory.
	ReplicaName string
	// MaxBytes bounds the total size of the replica's files.
	MaxBytes   int64
	Registerer prometheus.Registerer
	Logger     *slog.Logger
}

// Log writes lines to files on its own goroutine. It is safe for concurrent use.
type Log struct {
	logger                 *slog.Logger
	queue                  chan *Line
	writtenCount           prometheus.Counter
	droppedCount           prometheus.Counter
	isFailing              prometheus.Gauge
	reportFirstDroppedLine func()
	stop                   chan struct{}
	closeResult            chan error

	// Only the goroutine of run uses the remaining fields.
	files *fileSeries
	// batch holds the batchLineCount lines that have left the queue and are not synced yet.
	batch          bytes.Buffer
	batchLineCount int
}

// OpenLog starts a new file. It fails if the directory cannot be created or written.
func OpenLog(options LogOptions) (*Log, error) {
	files := &fileSeries{
		directory: options.Directory, replicaName: options.ReplicaName,
		maxBytes: cmp.Or(options.MaxBytes, defaultMaxBytes), logger: options.Logger,
	}
	if err := files.startFile(); err != nil {
		return nil, err
	}
	factory := promauto.With(options.Registerer)
	lineCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "lengthwise_usage_log_lines_total", Help: "Lines of this replica's usage log.",
	}, []string{"outcome"})
	log := &Log{
		logger: options.Logger, queue: make(chan *Line, queueLength), files: files,
		writtenCount: lineCounts.WithLabelValues("written"), droppedCount: lineCounts.WithLabelValues("dropped"),
		isFailing: factory.NewGauge(prometheus.GaugeOpts{
			Name: "lengthwise_usage_log_failing", Help: "1 if the last write to this replica's usage log failed.",
		}),
		reportFirstDroppedLine: sync.OnceFunc(func() {
			options.Logger.Error("usage log queue is full; dropping lines", "queue_length", queueLength)
		}),
		stop: make(chan struct{}), closeResult: make(chan error, 1),
	}
	go log.run()
	return log, nil
}

// Append never blocks. It drops and counts line if the queue is full.
func (log *Log) Append(line *Line) {
	select {
	case log.queue <- line:
	default:
		log.droppedCount.Inc()
		log.reportFirstDroppedLine()
	}
}

// Close writes the queued lines.
func (log *Log) Close() error {
	close(log.stop)
	select {
	case err := <-log.closeResult:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("write usage log: not complete after %s, with %d lines queued", closeTimeout, len(log.queue))
	}
}

func (log *Log) run() {
	ticker := time.NewTicker(writeInterval)
	defer ticker.Stop()
	for wasFailing := false; ; {
		select {
		case <-log.stop:
			log.closeResult <- errors.Join(log.writeQueuedLines(), log.files.closeFile())
			return
		case <-ticker.C:
		}
		err := log.writeQueuedLines()
		switch {
		case err != nil && !wasFailing:
			log.isFailing.Set(1)
			log.logger.Error("usage log cannot be written; retrying", "error", err)
		case err == nil && wasFailing:
			log.isFailing.Set(0)
			log.logger.Info("usage log is written again")
		}
		wasFailing = err != nil
	}
}

// writeQueuedLines first repeats a failed batch. It leaves the lines that arrive meanwhile for the next call.
func (log *Log) writeQueuedLines() error {
	encoder := json.NewEncoder(&log.batch)
	encoder.SetEscapeHTML(false)
	for remainingCount := len(log.queue); remainingCount > 0 || log.batchLineCount > 0; {
		isRetry := log.batchLineCount > 0
		for ; !isRetry && remainingCount > 0 && log.batch.Len() < log.files.getMaxBatchBytes(); remainingCount-- {
			if err := encoder.Encode(<-log.queue); err != nil { // A time beyond the year 9999.
				log.droppedCount.Inc()
				return err
			}
			log.batchLineCount++
		}
		if err := log.files.appendLines(log.batch.Bytes()); err != nil {
			return err
		}
		log.writtenCount.Add(float64(log.batchLineCount))
		log.batch.Reset()
		log.batchLineCount = 0
	}
	return nil
}
